# The programs behind tests/system/test_arrays.py and the figures in journal/arrays.md.
if(CAIRN_TESTS)
  add_executable(array_writer tests/system/array_writer.cpp)
  target_link_libraries(array_writer PRIVATE cairn_cli)

  file(GLOB sources CONFIGURE_DEPENDS bench/arrays/*.cpp)
  add_executable(array_bench ${sources})
  target_include_directories(array_bench PRIVATE tests)
  target_link_libraries(array_bench PRIVATE cairn_client CLI11::CLI11)
endif()
