# Never built: this only gives `make lint` the flags for the peers' drivers. bench/peers/run.sh builds them.
if(CAIRN_TESTS)
  pkg_check_modules(mpi REQUIRED IMPORTED_TARGET mpi-c)
  file(GLOB peer_sources CONFIGURE_DEPENDS bench/peers/*.cpp)
  add_library(peers_for_lint OBJECT EXCLUDE_FROM_ALL ${peer_sources})
  target_compile_definitions(peers_for_lint PRIVATE OMPI_SKIP_MPICXX)
  target_link_libraries(peers_for_lint PRIVATE cairn_base PkgConfig::mpi)
endif()
