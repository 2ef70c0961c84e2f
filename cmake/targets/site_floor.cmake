if(CAIRN_TESTS)
  add_executable(site_floor_bench bench/site_floor.cpp)
  target_link_libraries(site_floor_bench PRIVATE cairn_base CLI11::CLI11)
endif()
