#!/usr/bin/env bash
# What checkpoints add to an MPI solver's run, where a blocking commit with the fast codec adds a tenth. Each rank is
# bound to one core with all its threads, and has the lab's 55 MB/s. The nodes get the other cores. capped.sh has the
# settings. It needs solver_bench on the PATH.
#
#   bench/solver.sh NEW_FOLDER MESH_FOLDER
set -euo pipefail
: "${NODES:=16}" "${RANKS:=16}" "${RANK_MB:=40}" "${ROUNDS:=3}" "${TLS:=on}" "${ARCHIVE:=0}"
: "${LINK:=$((RANKS * 55000000 / NODES))}" "${CAPACITY:=$((RANKS * RANK_MB * 8 / NODES + 64))MB}"
taskset -cp "$RANKS-$(($(nproc --all) - 1))" $$ >/dev/null
# shellcheck source=bench/capped.sh
source "$(dirname "$0")/capped.sh"

CAIRN_SPOOL=${SPOOL:-$folder} taskset -c "0-$((RANKS - 1))" \
  mpirun --allow-run-as-root --host "localhost:$RANKS" --map-by core --bind-to core --mca plm isolated --mca pml ob1 \
  --mca btl self,vader --mca btl_vader_single_copy_mechanism none --mca oob_tcp_if_include lo \
  -n "$RANKS" solver_bench "$1" "$RANK_MB" "$ROUNDS" </dev/null
