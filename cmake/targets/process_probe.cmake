# For tests/system/test_borrowed.py, test_host_limits.py, test_partial_outage.py and test_processes.py.
if(CAIRN_TESTS)
  foreach(probe borrow_probe cramped_probe listing_probe packs_probe process_probe)
    add_executable(${probe} tests/system/${probe}.cpp)
    target_link_libraries(${probe} PRIVATE cairn_client)
  endforeach()
endif()
