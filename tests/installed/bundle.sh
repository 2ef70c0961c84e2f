#!/usr/bin/env bash
# The bundle, unpacked and run as on a host with nothing installed.
set -euo pipefail
trap '[[ ! -d cluster ]] || cairn/bin/cairn down cluster' EXIT

env -C "$SOURCE" scripts/bundle.sh
tar -xzf "${CAIRN_BUILD:-$SOURCE/build}/cairn-bundle.tar.gz"

echo "== It takes nothing but the C library from the host"
if ldd cairn/bin/cairn cairn/bin/cairn-object-service cairn/bin/etcd cairn/lib/libcairn.so |
  grep '=>' | grep -vE "=> $PWD/|^\s+lib(c|m|dl|rt|pthread|resolv)\.so"; then
  exit 1
fi

echo "== Its cluster serves a program that links its library"
env -i PATH=/nonexistent cairn/bin/cairn up cluster --nodes 4 --capacity 256MiB
read -ra flags < <(PKG_CONFIG_PATH=$PWD/cairn/lib/pkgconfig pkg-config --cflags --libs cairn)
g++ -std=c++17 "$SOURCE/tests/installed/catch.cpp" "${flags[@]}" -o catch
CAIRN_CONFIG=cluster/client.toml ./catch
