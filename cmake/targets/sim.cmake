# The seeded simulator. A failing seed replays with `cairn-sim --first SEED --trace`.
if(CAIRN_TESTS)
  file(GLOB sources CONFIGURE_DEPENDS tests/sim/*.cpp)
  add_executable(cairn-sim ${sources})
  target_include_directories(cairn-sim PRIVATE tests)
  target_link_libraries(cairn-sim PRIVATE cairn_commit cairn_catalog)
  add_test(NAME sim COMMAND cairn-sim --seeds 200 --threads 4)
  add_test(NAME sim_replay COMMAND cairn-sim --first 200 --seeds 12 --threads 4 --twice)
endif()
