# The programs behind tools/faults and tests/system. They need a running cluster, so CTest runs none.
if(CAIRN_TESTS)
  add_executable(cairn-load-client tools/faults/client.cpp)
  target_link_libraries(cairn-load-client PRIVATE cairn_client nlohmann_json::nlohmann_json)

  file(GLOB sources CONFIGURE_DEPENDS tests/system/api/*_test.cpp)
  add_executable(api_test ${sources})
  target_include_directories(api_test PRIVATE tests)
  target_link_libraries(api_test PRIVATE cairn_client GTest::gmock GTest::gtest_main)

  add_library(bad_disk MODULE tests/system/bad_disk.cpp)
  # A node passes it on to etcd, which has no sanitizer's runtime.
  target_compile_options(bad_disk PRIVATE -fno-sanitize=all)
  target_link_options(bad_disk PRIVATE -fno-sanitize=all)
endif()
