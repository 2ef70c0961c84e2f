# Each tests/fuzz/NAME_fuzz.cpp becomes the libFuzzer program NAME_fuzz; the target `fuzzers` builds all.
# The libraries gain coverage hooks, so use a build folder of its own, as scripts/fuzz.sh does.
option(CAIRN_FUZZ "Build the fuzzers" OFF)

if(CAIRN_FUZZ)
  get_directory_property(libraries BUILDSYSTEM_TARGETS)
  list(FILTER libraries INCLUDE REGEX "^cairn_(base|format|net|archive|store|catalog|commit|client|node)$")
  foreach(library IN LISTS libraries)
    target_compile_options(${library} PRIVATE -fsanitize=fuzzer-no-link)
    target_link_options(${library} INTERFACE -fsanitize=fuzzer-no-link)
  endforeach()

  add_custom_target(fuzzers)
  file(GLOB sources CONFIGURE_DEPENDS tests/fuzz/*_fuzz.cpp)
  foreach(source IN LISTS sources)
    get_filename_component(name ${source} NAME_WE)
    add_executable(${name} ${source})
    target_include_directories(${name} PRIVATE tests)
    target_compile_options(${name} PRIVATE -fsanitize=fuzzer)
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    target_link_libraries(${name} PRIVATE ${libraries})
    add_dependencies(fuzzers ${name})
  endforeach()
endif()

# Never built: this only gives `make lint` the flags for the fuzzers, the models in C++ and the Arm check.
if(CAIRN_TESTS)
  file(GLOB sources CONFIGURE_DEPENDS tests/fuzz/*.cpp model/*.cpp tests/frames/stand_ins.cpp)
  add_library(checkers_for_lint OBJECT EXCLUDE_FROM_ALL ${sources})
  target_include_directories(checkers_for_lint PRIVATE tests)
  target_link_libraries(checkers_for_lint PRIVATE cairn_node)
endif()
