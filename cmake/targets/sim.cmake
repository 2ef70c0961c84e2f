# The seeded simulators: of the whole system, and of the catalog alone. A failing seed replays with
# `cairn-sim --first SEED --trace`.
if(CAIRN_TESTS)
  file(GLOB shared CONFIGURE_DEPENDS tests/sim/catalog/*.cpp)
  list(APPEND shared tests/sim/campaign.cpp tests/sim/schedule.cpp tests/sim/simulation.cpp)
  list(FILTER shared EXCLUDE REGEX "/(main|[a-z_]+_test)\\.cpp$")
  add_library(cairn_sim STATIC ${shared})
  target_include_directories(cairn_sim PUBLIC tests)
  target_link_libraries(cairn_sim PUBLIC cairn_catalog)

  add_executable(cairn-catalog-sim tests/sim/catalog/main.cpp)
  target_link_libraries(cairn-catalog-sim PRIVATE cairn_sim)
  cairn_test(sim_catalog cairn-catalog-sim --seeds 400 --threads 4)
  cairn_test(sim_catalog_slow cairn-catalog-sim --slow --seeds 300 --threads 4)
  cairn_test(sim_catalog_replay cairn-catalog-sim --first 400 --seeds 12 --threads 4 --twice)

  add_executable(catalog_races_test tests/sim/catalog/races_test.cpp tests/sim/catalog/recovery_test.cpp
    tests/sim/catalog/old_disks_test.cpp tests/sim/catalog/founding_test.cpp)
  target_link_libraries(catalog_races_test PRIVATE cairn_sim GTest::gtest_main)
  cairn_test(catalog_races catalog_races_test)

  file(GLOB sources CONFIGURE_DEPENDS tests/sim/*.cpp)
  list(FILTER sources EXCLUDE REGEX "/(campaign|schedule|simulation)\\.cpp$")
  add_executable(cairn-sim ${sources})
  target_link_libraries(cairn-sim PRIVATE cairn_sim cairn_client)
  cairn_test(sim cairn-sim --seeds 200 --threads 4)
  cairn_test(sim_64_nodes cairn-sim --first 1000000000 --seeds 8 --threads 4)
  cairn_test(sim_skipping cairn-sim --first 500000000 --seeds 100 --threads 4)
  cairn_test(sim_slow cairn-sim --slow --first 60 --seeds 50 --threads 4)
  cairn_test(sim_replay cairn-sim --first 200 --seeds 12 --threads 4 --twice)
endif()
