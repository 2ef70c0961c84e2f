# Cairn and one program for each peer. Only run.sh configures this, so nothing else needs the peers' packages.
cmake_minimum_required(VERSION 3.25)
project(cairn_peers LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_BUILD_TYPE Release)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)

set(CAIRN_TESTS OFF CACHE BOOL "")
add_subdirectory(../.. cairn EXCLUDE_FROM_ALL)

find_package(PkgConfig REQUIRED)
pkg_check_modules(mpi REQUIRED IMPORTED_TARGET mpi-c)
pkg_check_modules(hdf5 REQUIRED IMPORTED_TARGET hdf5-openmpi)

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
add_compile_definitions(OMPI_SKIP_MPICXX)

# The blocks come from the code of `cairn bench`.
set(bench ../../src/cli/bench)
add_library(peer_part STATIC part.cpp ${bench}/workload.cpp ${bench}/synthetic.cpp ${bench}/npy.cpp)
target_link_libraries(peer_part PUBLIC cairn_base)

# main.cpp is compiled for each program, because they do not all use the same MPI.
function(peer name)
  add_executable(peer_${name} main.cpp ${name}.cpp)
  target_link_libraries(peer_${name} PRIVATE peer_part ${ARGN})
endfunction()

peer(files PkgConfig::mpi)
peer(hdf5 PkgConfig::mpi PkgConfig::hdf5)
peer(rados PkgConfig::mpi rados)

# conda-forge's ADIOS2 brings its own Open MPI. Its other headers must not hide the system's.
set(conda ${CMAKE_BINARY_DIR}/conda)
peer(adios2 ${conda}/lib/libadios2_c_mpi.so ${conda}/lib/libadios2_c.so ${conda}/lib/libmpi.so)
target_compile_definitions(peer_adios2 PRIVATE ADIOS2_USE_MPI)
target_compile_options(peer_adios2 PRIVATE -idirafter ${conda}/include)

# No distribution has SCR. Build it with the system's MPI, and give its prefix in CMAKE_PREFIX_PATH.
find_package(scr QUIET)
if(scr_FOUND)
  peer(scr PkgConfig::mpi scr::scr)
endif()
