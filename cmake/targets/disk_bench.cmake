if(CAIRN_TESTS)
  add_executable(disk_bench bench/disk.cpp)
  target_link_libraries(disk_bench PRIVATE cairn_store CLI11::CLI11)
endif()
