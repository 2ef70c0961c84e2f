#!/usr/bin/env bash
# Prints the prefix of the C library 2.28 and of the libraries that Cairn uses, built for it, installing
# conda-forge's if need be. Without micromamba, or with an empty CAIRN_TOOLCHAIN, it prints nothing.
set -euo pipefail

[[ ! -v CAIRN_TOOLCHAIN ]] || exec echo "$CAIRN_TOOLCHAIN"
platform=linux-$(uname -m | sed s/x86_//)
# OpenSSL, curl and Kerberos read settings from their prefix, so that is one which only root can create.
# SQLite's builds from number 100 on do without ICU.
prefix=$("$(dirname "$0")/conda-prefix.sh" toolchain --relocate-prefix /etc/cairn \
  "sysroot_$platform=2.28" "gxx_impl_$platform=14" openssl=3 libcurl "libsqlite[build_number='>=100']" \
  libfuse3 isa-l zstd xxhash libutf8proc libboost-headers=1.91 fmt=12 spdlog=1.17 cli11=2 \
  tomlplusplus=3 nlohmann_json=3 pugixml prometheus-cpp)
if [[ $prefix && -L $prefix/lib/libpsl.so.5 ]]; then
  "$prefix/bin/$(uname -m)-conda-linux-gnu-gcc" -shared -fPIC -Wl,--build-id,-soname,libpsl.so.5 \
    -o "$prefix/lib/psl.$$" "$(dirname "$0")/../packaging/no_suffixes.c"
  mv "$prefix/lib/psl.$$" "$prefix/lib/libpsl.so.5"
fi
echo "$prefix"
