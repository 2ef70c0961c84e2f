# The program that bench/interfaces/reads.py runs.
if(CAIRN_TESTS)
  add_executable(read_loops bench/interfaces/reads/loops.cpp)
  target_link_libraries(read_loops PRIVATE cairn_client)
endif()
