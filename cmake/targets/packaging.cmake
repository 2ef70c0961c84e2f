# What an administrator needs beside the programs. systemd finds these under /usr and /usr/local.
install(FILES packaging/cairn-node.service DESTINATION lib/systemd/system)
install(FILES packaging/sysusers.conf DESTINATION lib/sysusers.d RENAME cairn.conf)
install(FILES packaging/cairn.1 DESTINATION share/man/man1)
install(FILES CHANGELOG.md DESTINATION share/doc/cairn)
