# The measurements behind journal/figures-scale.md.
if(CAIRN_TESTS)
  file(GLOB sources CONFIGURE_DEPENDS bench/scale/*.cpp)
  add_executable(scale_bench ${sources})
  target_link_libraries(scale_bench PRIVATE cairn_node CLI11::CLI11)
endif()
