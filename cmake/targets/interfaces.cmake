# Never built: this only gives `make lint` the flags for the programs that are built against an installation.
if(CAIRN_TESTS)
  pkg_check_modules(mpi REQUIRED IMPORTED_TARGET mpi-c)
  file(GLOB sources CONFIGURE_DEPENDS
    examples/*.c tests/installed/c/*.c tests/installed/catch.cpp bench/interfaces/*.c bench/interfaces/*.cpp
    bench/operations.cpp)
  add_library(interfaces_for_lint OBJECT EXCLUDE_FROM_ALL ${sources})
  target_include_directories(interfaces_for_lint PRIVATE include)
  target_link_libraries(interfaces_for_lint PRIVATE PkgConfig::mpi)
endif()
