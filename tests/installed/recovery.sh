#!/usr/bin/env bash
# C and Fortran programs see that a cluster needs recovery, and recover it. The cluster is this test's own.
set -euo pipefail
trap '[[ ! -d cluster ]] || cairn down cluster' EXIT
export CAIRN_CONFIG=$PWD/cluster/client.toml

read -ra flags < <(pkg-config --cflags --libs cairn)
gcc "$SOURCE/tests/installed/c/recovery.c" "${flags[@]}" -o from-c
read -ra flags < <(pkg-config --cflags --libs cairn-fortran)
gfortran "$SOURCE"/tests/installed/fortran/{checks,recovery}.f90 "${flags[@]}" -o from-fortran

cairn up cluster --nodes 4 --capacity 256MiB
cairn put kept 1 --command 'text=echo persisted' --ranks 1
cairn persist kept 1
for program in from-c from-fortran; do
  echo "== $program"
  cairn down cluster
  rm -r cluster/node-?/
  cairn up cluster
  ./$program
  cairn get kept 1 text | grep -x persisted
done
