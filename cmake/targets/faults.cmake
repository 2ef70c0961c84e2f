# The programs behind tools/faults and tests/system. Both need a running cluster, so CTest runs neither.
if(CAIRN_TESTS)
  add_executable(cairn-load-client tools/faults/client.cpp)
  target_link_libraries(cairn-load-client PRIVATE cairn_client nlohmann_json::nlohmann_json)

  add_executable(api_test tests/system/api/api_test.cpp)
  target_link_libraries(api_test PRIVATE cairn_client GTest::gtest_main)
endif()
