# The programs that bench/ingest.py runs.
if(CAIRN_TESTS)
  add_executable(floor_bench bench/floor.cpp)
  target_link_libraries(floor_bench PRIVATE cairn_base CLI11::CLI11)
  add_executable(replay_bench bench/replay.cpp)
  target_link_libraries(replay_bench PRIVATE cairn_client CLI11::CLI11)
  add_library(fast_disk MODULE bench/fast_disk.cpp)
endif()
