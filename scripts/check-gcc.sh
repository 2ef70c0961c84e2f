#!/usr/bin/env bash
# check-gcc.sh build JOBS: builds as a site's package would, with g++ and with the system's OpenSSL and curl.
# check-gcc.sh test JOBS: runs some system tests on that `cairn`, and a program on that library.
set -euo pipefail
cd "$(dirname "$0")/.."
build=$PWD/build-gcc
toolchain=$(scripts/install-toolchain.sh)
compiler=$toolchain/bin/$(uname -m)-conda-linux-gnu

if [[ $1 == build ]]; then
  cmake -B "$build" -G Ninja --toolchain cmake/portable.cmake -DCAIRN_TOOLCHAIN="$toolchain" \
    -DCMAKE_C_COMPILER="$compiler-gcc" -DCMAKE_CXX_COMPILER="$compiler-g++" \
    -DCMAKE_EXE_LINKER_FLAGS="-Wl,-rpath,$toolchain/lib" -DCMAKE_SHARED_LINKER_FLAGS="-Wl,-rpath,$toolchain/lib" \
    -DCAIRN_TESTS=OFF -DCAIRN_FORTRAN=OFF -DCAIRN_SYSTEM_TLS=ON
  exec cmake --build "$build" -j "$2"
fi

needed=$(readelf --dynamic "$build/lib/libcairn.so")
for library in libssl.so libcrypto.so libcurl.so 'cairn-.*-libisal.so'; do grep "\[$library" <<<"$needed"; done
"$compiler-g++" -std=c++17 tests/installed/catch.cpp -Iinclude -L"$build/lib" -lcairn -Wl,-rpath,"$build/lib" \
  -Wl,-rpath-link,"$toolchain/lib" -o "$build/bin/catch"
cluster=$(mktemp -d)
trap '"$build/bin/cairn" down "$cluster"; rm -rf "$cluster"' EXIT
"$build/bin/cairn" up "$cluster" --nodes 4 --capacity 64MiB --tls always
CAIRN_CONFIG=$cluster/client.toml "$build/bin/catch"

# The tests' own programs are those of the usual build.
cp --symbolic-link --no-clobber "$PWD"/build/bin/* "$build/bin/"
CAIRN_BUILD=$build /usr/bin/python3 -m pytest -n "$2" \
  tests/system/test_{arrays,bench,commit,failover,formats,promises,save}.py
