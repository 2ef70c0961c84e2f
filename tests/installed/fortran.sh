#!/usr/bin/env bash
# The compiled Fortran modules, as a user with gfortran finds them.
set -euo pipefail
cp "$SOURCE"/tests/installed/{fortran/*,c/*.h,c/*for_fortran.c} "$SOURCE"/examples/*.f90 .
# shellcheck source=/dev/null
source "$SOURCE/tests/installed/mpi.bash"
export FFLAGS='-std=f2018 -O2 -Wall -Wextra -Wno-compare-reals -Werror'

echo "== gfortran has put no string's length into a variable that threads share"
nm "$PREFIX/lib/libcairn_fortran.a" >symbols
grep -q cairn_list_blocks symbols
if grep ' slen\.' symbols; then exit 1; fi

echo "== CMake finds them"
cat >CMakeLists.txt <<'END'
cmake_minimum_required(VERSION 3.16)
project(user Fortran)
find_package(cairn REQUIRED)
find_package(MPI REQUIRED)
add_executable(minimal minimal.f90)
target_link_libraries(minimal cairn::fortran)
add_executable(heat heat.f90)
target_link_libraries(heat cairn::fortran MPI::MPI_Fortran)
END
cmake -B build -DCMAKE_Fortran_COMPILER=gfortran
cmake --build build
build/minimal
build/minimal | grep 'saved step 60 at 547.157 K'
cairn mark minimal-fortran newest unfit
build/minimal | grep 'saved step 60 at 547.157 K'

echo "== Without stat, a failure stops the program and says why"
if CAIRN_CONFIG=missing.toml build/minimal 2>stopped; then exit 1; fi
grep 'cairn: .*missing.toml' stopped

echo "== A job that restarts on other ranks ends where an unbroken one does"
launch 2 build/heat heat-whole 200 >whole
launch 4 build/heat heat-broken 100
launch 3 build/heat heat-broken 200 >broken
grep 'restarted from step 100 on 3 ranks' broken
diff <(tail -n 2 whole) <(tail -n 2 broken)

read -ra flags < <(echo "$FFLAGS $(pkg-config --cflags --libs cairn-fortran)")
read -ra c_flags < <(pkg-config --cflags --libs cairn)
gcc for_fortran.c "${c_flags[@]}" -o for_fortran
gfortran -c checks.f90 "${flags[@]}"
for test in blocks.F90 arrays.f90 versions.f90 history.f90 languages.f90 lists.f90 large.f90; do
  echo "== $test"
  gfortran $test checks.o "${flags[@]}" -ftree-vectorize -o program
  ./program
done

echo "== Arrays on a device"
gcc -c device_for_fortran.c
gfortran devices.f90 checks.o device_for_fortran.o "${flags[@]}" -o program
./program

echo "== A failed commit that nobody waited for fails the program, whose files are still flushed"
gfortran unawaited.f90 checks.o "${flags[@]}" -o unawaited
if ./unawaited >printed 2>told; then exit 1; fi
grep 'nobody waited for the commit' told
grep buffered printed
grep buffered written

echo "== A history trips no trap, and reads that are dropped say so"
gfortran strict.f90 checks.o "${flags[@]}" -ffpe-trap=invalid -o strict
./strict 2>told
(($(grep -c 'nobody waited for 1 queued' told) == 2))

echo "== Integer communicators"
mpifort ranks.f90 checks.o "${flags[@]}" -o ranks
launch 3 ./ranks

echo "== Another MPI's launcher leaves each process a world of one"
if PMI_RANK=0 PMI_SIZE=3 ./ranks >refused 2>&1; then exit 1; fi
grep 'MPI_COMM_WORLD has one rank' refused
PMI_RANK=0 PMI_SIZE=3 ./ranks copy
