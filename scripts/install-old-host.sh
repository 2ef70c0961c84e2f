#!/usr/bin/env bash
# Prints the prefix of the C library and the compiler that RHEL 8 has, installing conda-forge's if need be.
# Without micromamba it prints nothing, and the test on them is skipped.
set -euo pipefail

platform=linux-$(uname -m | sed s/x86_//)
exec "$(dirname "$0")/conda-prefix.sh" old-host "sysroot_$platform=2.28" "gxx_impl_$platform=8" libstdcxx-ng=8 libgcc-ng=8
