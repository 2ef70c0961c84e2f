#!/usr/bin/env bash
# Prints the prefix of an AMReX for the adapter's test, installing conda-forge's if need be.
# Debian has no AMReX package. Without micromamba it prints nothing, and that test is skipped.
set -euo pipefail

[[ -z ${CAIRN_AMREX:-} ]] || exec echo "$CAIRN_AMREX"
exec "$(dirname "$0")/conda-prefix.sh" amrex amrex=24.09
