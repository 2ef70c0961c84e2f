#!/usr/bin/env bash
# The C interface, as a user with only a C compiler finds it.
set -euo pipefail
cp "$SOURCE"/tests/installed/c/* "$SOURCE/examples/minimal.c" .
# shellcheck source=/dev/null
source "$SOURCE/tests/installed/mpi.bash"

echo "== The library exports exactly the promised functions, and does not link MPI"
diff <(grep -v ^typedef abi.c | grep -oP 'cairn_\w+(?=\()' | sort) \
  <(nm -D --defined-only "$PREFIX/lib/libcairn.so" | grep -oP ' \Kcairn_\w+' | sort)
if ldd "$PREFIX/lib/libcairn.so" | grep -i mpi; then exit 1; fi

echo "== The header still has the promised layouts, numbers and signatures"
read -ra flags < <(pkg-config --cflags --libs cairn)
gcc -std=c11 -Werror -fsyntax-only abi.c "${flags[@]}"

echo "== CMake finds it"
cat >CMakeLists.txt <<'END'
cmake_minimum_required(VERSION 3.16)
project(user C)
find_package(cairn REQUIRED)
add_executable(minimal minimal.c)
target_link_libraries(minimal cairn::cairn)
END
cmake -B build -DCMAKE_C_COMPILER=gcc
cmake --build build
build/minimal
build/minimal | grep 'saved step 60 at 547.157 K'
cairn mark minimal-c newest unfit
build/minimal | grep 'saved step 60 at 547.157 K'

plain=("${flags[@]}")
flags+=(-std=c99 -O1 -Wall -Wextra -Wpedantic -Wno-missing-field-initializers -Werror -pthread -lm)
for test in blocks types arrays devices versions history errors process large; do
  echo "== $test"
  gcc $test.c "${flags[@]}" -o $test
  ./$test
done

echo "== The header sees types with clang, and in an old C++, too"
clang-19 types.c "${flags[@]}" -Wno-unused-command-line-argument -o types
./types clang
g++ -std=c++11 -x c++ -Wall -Wpedantic -Wno-c++20-extensions -Werror types.c "${plain[@]}" -o types
./types c++

echo "== MPI"
mpicc ranks.c "${flags[@]}" -o ranks
launch 3 ./ranks

echo "== Another MPI's launcher leaves each process a world of one"
if PMI_RANK=0 PMI_SIZE=3 ./ranks >refused 2>&1; then exit 1; fi
grep 'MPI_COMM_WORLD has one rank' refused
