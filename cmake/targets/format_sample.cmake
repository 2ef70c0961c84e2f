# Writes and reads the stored samples of tests/formats.
if(CAIRN_TESTS)
  add_executable(format_sample tests/formats/sample.cpp)
  target_link_libraries(format_sample PRIVATE cairn_client)
endif()
