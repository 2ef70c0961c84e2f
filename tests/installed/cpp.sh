#!/usr/bin/env bash
# The C++ library, as a user with g++ finds it.
set -euo pipefail

echo "== The library exports only the public API"
classes='Store|Run|Version|Array|Transaction|Commit|GetQueue|Series|Error|ErrorOf|strides_of|cells_within'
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

echo "== Addresses are not taken for the numbers that they lead to"
compile() {
  g++ -std=c++20 -fsyntax-only -x c++ - "${flags[@]}" 2>&1 <<END
#include <array>
#include <complex>
#include <list>
#include <memory>
#include <ranges>
#include <span>
#include <valarray>
#include <cairn/cairn.h>
#include <cairn/cairn.hpp>
using namespace std;
struct Name { using traits_type = char_traits<char>; using element_type = char; char text[8]; };
struct Metres { using type = double; using value_type = double; double& get(); ~Metres() {} double value; };
struct State { double time; vector<double> density; };
struct Shape { virtual double area(); };
struct Field { using value_type = double; double* cells; ~Field(); };
struct Opaque;
void use(cairn::Transaction& tx, cairn::Version& v, $1& x) { $2; }
END
}
while IFS='|' read -r type call; do
  [[ $(compile "$type" "$call") == *"this memory holds addresses"* ]] || { echo "$type: $call compiles" && exit 1; }
done <<'END'
array<span<double>, 2>|v.get("k", 0, x)
span<span<double>>|v.get("k", 0, x)
reference_wrapper<double>|v.get("k", 0, x)
vector<string_view>|tx.put("k", x)
vector<array<double*, 2>>|tx.put("k", x)
vector<optional<span<double>>>|tx.put("k", x)
vector<vector<double>>|tx.put("k", x.data(), 8)
vector<double>|v.get("k", 0, &x, 8)
valarray<double>|tx.put("k", &x, 8)
shared_ptr<double[]>|tx.put("k", &x, 8)
State|tx.put("k", &x, sizeof x)
array<State, 2>|v.get("k", 0, &x, sizeof x)
State|cairn_put(nullptr, "k", &x, sizeof x, nullptr)
Field|tx.put("k", &x, sizeof x)
Shape|v.get("k", 0, &x, sizeof x)
END
for type in 'ranges::reverse_view<span<double>>' 'vector<double>::iterator' 'ranges::subrange<list<double>::iterator>'; do
  [[ $(compile "$type" 'v.get("k", 0, x)') == *"this refers to other memory"* ]] || { echo "$type compiles" && exit 1; }
done
compile 'span<array<complex<double>, 2>>' 'tx.put("k", x); v.get("k", 0, x); v.get("k", 0, x[0])'
compile 'pair<Name, Metres>' 'tx.put("k", &x.first, 8); tx.put("k", &x.second, 8)'
compile Opaque 'tx.put("k", &x, 8)'
