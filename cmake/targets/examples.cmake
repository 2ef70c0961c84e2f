# The examples, built as C++17 like the oldest applications that the public headers allow.
if(NOT CAIRN_TESTS)
  return()
endif()

pkg_check_modules(mpi REQUIRED IMPORTED_TARGET mpi-c)

function(cairn_example name)
  add_executable(${name} ${ARGN})
  set_target_properties(${name} PROPERTIES CXX_STANDARD 17)
  target_compile_definitions(${name} PRIVATE OMPI_SKIP_MPICXX)
  target_link_libraries(${name} PRIVATE cairn_client)
endfunction()

cairn_example(minimal examples/minimal.cpp)
cairn_example(background examples/background.cpp)

cairn_example(p4est_advection examples/p4est/main.cpp examples/p4est/solver.cpp examples/p4est/checkpoint.cpp)
target_link_libraries(p4est_advection PRIVATE p4est sc PkgConfig::mpi CLI11::CLI11)

cairn_example(mpi_probe tests/system/mpi_probe.cpp)
target_link_libraries(mpi_probe PRIVATE PkgConfig::mpi)
