# The seeded simulator. A failing seed replays with `cairn-sim --first SEED --trace`.
if(FALSE)
  file(GLOB sources CONFIGURE_DEPENDS tests/sim/*.cpp)
  list(FILTER sources EXCLUDE REGEX "/(main|[a-z_]+_test)\\.cpp$")
  add_library(cairn_sim OBJECT ${sources})
  target_include_directories(cairn_sim PUBLIC tests)
  target_link_libraries(cairn_sim PUBLIC cairn_commit cairn_catalog)

  add_executable(sim_catalog_test tests/sim/catalog_test.cpp)
  target_link_libraries(sim_catalog_test PRIVATE cairn_sim GTest::gtest_main)
  add_test(NAME sim_catalog COMMAND sim_catalog_test)

  add_executable(cairn-sim tests/sim/main.cpp)
  target_link_libraries(cairn-sim PRIVATE cairn_sim)
  add_test(NAME sim COMMAND cairn-sim --seeds 200 --threads 4)
  add_test(NAME sim_replay COMMAND cairn-sim --first 200 --seeds 12 --threads 4 --twice)
endif()
