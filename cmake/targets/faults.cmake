# The programs behind tools/faults and tests/system. They need a running cluster, so CTest runs none.
if(CAIRN_TESTS)
  add_executable(cairn-load-client tools/faults/client.cpp)
  target_link_libraries(cairn-load-client PRIVATE cairn_client nlohmann_json::nlohmann_json)

  file(GLOB sources CONFIGURE_DEPENDS tests/system/api/*_test.cpp)
  add_executable(api_test ${sources})
  target_include_directories(api_test PRIVATE tests)
  target_link_libraries(api_test PRIVATE cairn_client GTest::gmock GTest::gtest_main)

  # Tests preload these, also into programs that have no sanitizer's runtime.
  foreach(fault bad_disk bad_mount bad_renames bad_sync coarse_times failed_read frozen_clocks hasty_clock host_limits network_folder slow_names slow_status stale_status stop_at_read weak_random wrong_parity)
    add_library(${fault} MODULE tests/system/${fault}.cpp)
    target_compile_options(${fault} PRIVATE -fno-sanitize=all)
    target_link_options(${fault} PRIVATE -fno-sanitize=all)
  endforeach()
endif()
