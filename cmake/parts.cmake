if(CAIRN_TESTS)
  add_library(test_logger OBJECT tests/unit/logger.cpp)
  target_link_libraries(test_logger PRIVATE spdlog::spdlog)
endif()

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
    target_link_libraries(${name}_test PRIVATE cairn_${name} test_logger GTest::gmock GTest::gtest_main)
    add_test(NAME ${name} COMMAND ${name}_test)
  endif()
endfunction()

# Every library that a host program loads needs this. As part of its link, it gets private copies of the
# libraries that it uses, whichever those are, in `folder` beside it. See journal/host-symbols.md.
function(cairn_isolate target folder)
  set(script ${PROJECT_SOURCE_DIR}/packaging/isolate.py)
  # An update of any package may have changed what is copied.
  file(GLOB packages /var/lib/dpkg/status)
  set_property(TARGET ${target} APPEND PROPERTY LINK_DEPENDS ${script} ${packages})
  set_property(TARGET ${target} APPEND PROPERTY INSTALL_RPATH $ORIGIN/${folder})
  set_target_properties(${target} PROPERTIES BUILD_WITH_INSTALL_RPATH ON)
  # The script takes the build ID's segment. The client's work at exit needs its code after a dlclose.
  target_link_options(${target} PRIVATE LINKER:--as-needed LINKER:--build-id LINKER:-z,nodelete)
  add_custom_command(TARGET ${target} POST_BUILD VERBATIM
    COMMAND ${script} $<TARGET_FILE:${target}> $<TARGET_FILE_DIR:${target}>/${folder})
endfunction()
