# For tests/system/test_processes.py.
if(CAIRN_TESTS)
  add_executable(process_probe tests/system/process_probe.cpp)
  target_link_libraries(process_probe PRIVATE cairn_client)
endif()
