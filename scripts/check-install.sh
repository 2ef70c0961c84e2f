#!/usr/bin/env bash
# Uses the installation and the bundle outside the checkout, as a user with g++ would.
set -euo pipefail
cd "$(dirname "$0")/.."
work=$(mktemp -d)
bundled=$work/cairn/bin/cairn
trap '[[ ! -d $work/cluster ]] || "$bundled" down "$work/cluster"; rm -rf "$work"' EXIT

make install bundle PREFIX="$work/prefix"
tar -xzf "${CAIRN_BUILD:-${BUILD:-build}}/cairn-bundle.tar.gz" -C "$work"
cp examples/minimal.cpp "$work"
cd "$work"

echo "== The library exports only the public API"
if nm -DC --defined-only prefix/lib/libcairn.so | cut -d' ' -f3- |
  grep -vE '^((typeinfo|typeinfo name|vtable) for )?cairn::(Store|Run|Version|Transaction|Commit|Error|ErrorOf)\b'; then
  exit 1
fi

echo "== The bundle takes nothing but the C library from the host"
if ldd cairn/bin/cairn cairn/bin/cairn-object-service cairn/bin/etcd cairn/lib/libcairn.so |
  grep '=>' | grep -vE "=> $work/|^\s+lib(c|m|dl|rt|pthread|resolv)\.so"; then
  exit 1
fi
env -i PATH=/nonexistent "$bundled" up cluster --nodes 4 --capacity 256MiB
export CAIRN_CONFIG=$work/cluster/client.toml

echo "== CMake finds the library"
cat >CMakeLists.txt <<'END'
cmake_minimum_required(VERSION 3.16)
project(user CXX)
find_package(cairn 0.1 REQUIRED)
add_executable(minimal minimal.cpp)
target_link_libraries(minimal cairn::cairn)
END
cmake -B user -DCMAKE_CXX_COMPILER=g++ -DCMAKE_PREFIX_PATH="$work/prefix"
cmake --build user
user/minimal

echo "== pkg-config finds it, and its exceptions can be caught"
cat >catch.cpp <<'END'
#include <cairn/cairn.hpp>
int main() try {
  cairn::Store::connect().run("never-written").open(1);
  return 1;
} catch (const cairn::NotFound&) {
  return 0;
}
END
for root in prefix cairn; do
  read -ra flags < <(PKG_CONFIG_PATH=$work/$root/lib/pkgconfig pkg-config --cflags --libs cairn)
  g++ -std=c++17 catch.cpp "${flags[@]}" -o catch
  ./catch
done
prefix/bin/cairn status
