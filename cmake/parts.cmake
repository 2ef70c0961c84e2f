if(CAIRN_TESTS)
  add_library(test_logger OBJECT tests/unit/logger.cpp)
  target_link_libraries(test_logger PRIVATE spdlog::spdlog)
endif()

# Linux shares the cores equally among sessions, so without its own a test would starve beside running clusters.
function(cairn_test name program)
  add_test(NAME ${name} COMMAND setsid --wait $<TARGET_FILE:${program}> ${ARGN})
endfunction()

# Lets CTest run a GoogleTest program as several tests at once, before all others.
function(cairn_test_in_shards name program shards)
  math(EXPR last "${shards} - 1")
  foreach(shard RANGE ${last})
    cairn_test(${name}_${shard} ${program})
    set_tests_properties(${name}_${shard} PROPERTIES
      COST 100 ENVIRONMENT "GTEST_TOTAL_SHARDS=${shards};GTEST_SHARD_INDEX=${shard}")
  endforeach()
endfunction()

# These tests mostly wait.
set(shards_of_archive 8)
set(shards_of_net 4)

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
    if(shards_of_${name})
      cairn_test_in_shards(${name} ${name}_test ${shards_of_${name}})
    else()
      cairn_test(${name} ${name}_test)
    endif()
  endif()
endfunction()

# With it, the site's updates of OpenSSL and curl reach the libraries. It is off because a program's own build
# of either can then take their place, and because the wheel must work where there are none.
# Turn it on in a package for one system. See journal/old-systems.md.
option(CAIRN_SYSTEM_TLS "Let the libraries use the system's OpenSSL and curl, and no copies" OFF)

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
  list(TRANSFORM CMAKE_PREFIX_PATH APPEND /lib OUTPUT_VARIABLE search)
  list(JOIN search : search)
  if(CAIRN_SYSTEM_TLS)
    set(share --share=libssl --share=libcrypto --share=libcurl)
  endif()
  # Other options need a new link, as the script takes a library only once.
  file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/package/isolation CONTENT "${search} ${share}")
  set_property(TARGET ${target} APPEND PROPERTY LINK_DEPENDS ${PROJECT_BINARY_DIR}/package/isolation)
  add_custom_command(TARGET ${target} POST_BUILD VERBATIM
    COMMAND ${script} $<TARGET_FILE:${target}> $<TARGET_FILE_DIR:${target}>/${folder} --search=${search} ${share})
endfunction()
