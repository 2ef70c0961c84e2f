# What an administrator needs beside the programs. systemd finds these under /usr and /usr/local.
install(FILES packaging/cairn-node.service DESTINATION lib/systemd/system)
install(FILES packaging/sysusers.conf DESTINATION lib/sysusers.d RENAME cairn.conf)
install(FILES packaging/cairn.1 DESTINATION share/man/man1)
install(FILES CHANGELOG.md DESTINATION share/doc/cairn)

# The bundle keeps the programs' libraries in lib/cairn. The older kind of search path serves their needs too.
foreach(program cairn cairn-mount cairn-object-service)
  set_property(TARGET ${program} APPEND PROPERTY INSTALL_RPATH $ORIGIN/../lib/cairn)
  set_target_properties(${program} PROPERTIES BUILD_WITH_INSTALL_RPATH ON)
  target_link_options(${program} PRIVATE LINKER:--disable-new-dtags)
endforeach()

# Never built here: this only gives `make lint` its flags.
add_library(no_suffixes_for_lint OBJECT EXCLUDE_FROM_ALL packaging/no_suffixes.c)
