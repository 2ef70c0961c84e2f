# For tests/known_bugs/scripts/lists-outgrow-a-message.
if(CAIRN_TESTS)
  add_executable(prune_plan_probe tests/known_bugs/prune_plan_probe.cpp)
  target_link_libraries(prune_plan_probe PRIVATE cairn_node)
endif()
