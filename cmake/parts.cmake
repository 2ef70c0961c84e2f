# Makes the static library cairn_NAME from src/NAME, and the program NAME_test from tests/unit/NAME.
# The other arguments are the libraries that it uses.
function(cairn_part name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/${name}/*.[ch]pp)
  add_library(cairn_${name} STATIC ${sources})
  set_target_properties(cairn_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(cairn_${name} PUBLIC src include)
  target_link_libraries(cairn_${name} PUBLIC ${ARGN})

  file(GLOB tests CONFIGURE_DEPENDS tests/unit/${name}/*.cpp)
  if(CAIRN_TESTS AND tests)
    add_executable(${name}_test ${tests})
    target_include_directories(${name}_test PRIVATE tests)
    target_link_libraries(${name}_test PRIVATE cairn_${name} GTest::gmock GTest::gtest_main)
    add_test(NAME ${name} COMMAND ${name}_test)
  endif()
endfunction()
