# Where each shell looks by itself, if the prefix is /usr or /usr/local.
install(FILES completions/cairn.bash DESTINATION share/bash-completion/completions RENAME cairn)
install(FILES completions/_cairn DESTINATION share/zsh/site-functions)
install(FILES completions/cairn.fish DESTINATION share/fish/vendor_completions.d)
