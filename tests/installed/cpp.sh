#!/usr/bin/env bash
# The C++ library, as a user with g++ finds it.
set -euo pipefail

echo "== The library exports only the public API"
classes='Store|Run|Version|Array|Transaction|Commit|Error|ErrorOf|strides_of|cells_within'
if nm -DC --defined-only "$PREFIX/lib/libcairn.so" | cut -d' ' -f3- |
  grep -vE "^cairn_|^((typeinfo|typeinfo name|vtable) for )?cairn::($classes)\b"; then
  exit 1
fi

echo "== CMake finds the library"
cp "$SOURCE/examples/minimal.cpp" "$SOURCE/tests/installed/catch.cpp" .
cat >CMakeLists.txt <<'END'
cmake_minimum_required(VERSION 3.16)
project(user CXX)
find_package(cairn 0.2 REQUIRED)
add_executable(minimal minimal.cpp)
target_link_libraries(minimal cairn::cairn)
END
cmake -B build -DCMAKE_CXX_COMPILER=g++
cmake --build build
build/minimal
build/minimal | grep 'saved step 60'

echo "== pkg-config finds it, and its exceptions can be caught"
read -ra flags < <(pkg-config --cflags --libs cairn)
g++ -std=c++17 catch.cpp "${flags[@]}" -o catch
./catch
