#!/usr/bin/env bash
# Prints the prefix of an AMReX for the adapter's test, installing conda-forge's if need be.
# Debian has no AMReX package. Without micromamba it prints nothing, and that test is skipped.
set -euo pipefail

prefix=$(realpath "$(dirname "$0")/..")/build-amrex
if [[ -n ${CAIRN_AMREX:-} ]]; then
  echo "$CAIRN_AMREX"
elif [[ -d $prefix/lib/cmake/AMReX ]]; then
  echo "$prefix"
elif command -v micromamba >/dev/null; then
  micromamba create -qy -p "$prefix" --override-channels -c conda-forge amrex=24.09 >&2
  echo "$prefix"
fi
