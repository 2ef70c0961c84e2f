#!/usr/bin/env bash
# Configures the build that the bundle and the wheel are packed from, in the folder `portable` of the usual one.
set -euo pipefail
cd "$(dirname "$0")/.."
build=${CAIRN_BUILD:-build}/portable

toolchain=$(scripts/install-toolchain.sh)
if [[ -z $toolchain ]]; then
  echo "This is built for this host's C library and later ones. With micromamba it would be for glibc 2.28." >&2
  [[ -L $build ]] || { rm -rf "$build" && ln -s . "$build"; }
elif [[ -L $build || ! -f $build/build.ninja ]]; then
  rm -rf "$build"
  cmake --preset portable -B "$build" -DCAIRN_TOOLCHAIN="$toolchain"
fi
