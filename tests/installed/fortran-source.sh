#!/usr/bin/env bash
# The installed Fortran source, as a user of another compiler builds it. Set FC and FFLAGS to try one. By
# default it is gfortran with warnings as errors and its run-time checks on.
set -euo pipefail
cp "$SOURCE"/tests/installed/fortran/* .
if [[ -z ${FC:-} ]]; then
  # gfortran takes the bounds of any unallocated array for uninitialised.
  export FC=gfortran
  export FFLAGS='-std=f2018 -fcheck=all -Wall -Wextra -Wno-compare-reals -Wno-maybe-uninitialized -Werror'
fi

cat >CMakeLists.txt <<'END'
cmake_minimum_required(VERSION 3.16)
project(user Fortran)
find_package(cairn REQUIRED)
add_library(modules STATIC checks.f90)
target_link_libraries(modules PRIVATE cairn::fortran_mpi_source)
foreach(test blocks.F90 arrays.f90 versions.f90)
  get_filename_component(name ${test} NAME_WE)
  add_executable(${name} ${test})
  target_link_libraries(${name} modules)
endforeach()
END
cmake -B build
cmake --build build
for test in blocks arrays versions; do build/$test -from-source; done
