#!/usr/bin/env bash
# Runs clang-tidy on every source file, on this many cores. It needs a configured build folder.
set -euo pipefail
cd "$(dirname "$0")/.."

# Fuzz targets are built apart, so clang-tidy takes their flags from their neighbours.
# The AMReX adapter's test needs headers that the build does not know.
git ls-files -z -- '*.cpp' '*.c' ':!tests/installed/amrex_test.cpp' |
  xargs -0 -n 1 -P "$1" clang-tidy-19 -p "${CAIRN_BUILD:-build}" --extra-arg="-I$PWD/tests" --quiet 2>&1 |
  sed -u '/^[0-9]* warnings\{0,1\} generated\.$/d'
