# cairn-mount, the only program that needs libfuse. `cairn mount` looks for it beside itself.
pkg_check_modules(fuse REQUIRED IMPORTED_TARGET fuse3>=3.12)
cairn_part(mount cairn_client PkgConfig::fuse)

add_executable(cairn-mount src/cli/mount_main.cpp)
target_link_libraries(cairn-mount PRIVATE cairn_mount cairn_cli)
install(TARGETS cairn-mount RUNTIME DESTINATION bin)

# Writes files as `cairn exec` would, for the tests and figures of their readers.
if(CAIRN_TESTS)
  add_executable(file_writer tests/system/file_writer.cpp)
  target_link_libraries(file_writer PRIVATE cairn_client)
endif()
