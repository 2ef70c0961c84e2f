# The `cairn` program. Everything but main is a library, which the unit tests link too.
file(GLOB_RECURSE cli_sources CONFIGURE_DEPENDS src/cli/*.cpp)
list(FILTER cli_sources EXCLUDE REGEX "/src/cli/(mount_)?main\\.cpp$")
add_library(cairn_cli STATIC ${cli_sources})
target_link_libraries(cairn_cli PUBLIC cairn_node cairn_files CLI11::CLI11 nlohmann_json::nlohmann_json)

add_executable(cairn src/cli/main.cpp)
target_link_libraries(cairn PRIVATE cairn_cli)
target_compile_definitions(cairn PRIVATE CAIRN_VERSION="${PROJECT_VERSION}")

file(GLOB cli_tests CONFIGURE_DEPENDS tests/unit/cli/*.cpp)
if(CAIRN_TESTS AND cli_tests)
  add_executable(cli_test ${cli_tests})
  target_include_directories(cli_test PRIVATE tests)
  target_link_libraries(cli_test PRIVATE cairn_cli GTest::gmock GTest::gtest_main)
  cairn_test(cli cli_test)
endif()
