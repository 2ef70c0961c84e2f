#!/usr/bin/env bash
# What a checkpoint adds to an MPI solver's run, as a share of ten blocking commits with the fast codec. Each rank is
# bound to one core, and has the lab's 55 MB/s. Its threads first share that core, and then SPARE others. The nodes get
# the rest. capped.sh has the settings. It needs solver_bench on the PATH.
#
#   bench/solver.sh NEW_FOLDER MESH_FOLDER
set -euo pipefail
: "${NODES:=16}" "${RANKS:=16}" "${RANK_MB:=40}" "${ROUNDS:=3}" "${SPARE:=2}" "${TLS:=on}" "${ARCHIVE:=0}"
: "${LINK:=$((RANKS * 55000000 / NODES))}" "${CAPACITY:=$((RANKS * RANK_MB * 8 / NODES + 64))MB}"
taskset -cp "$((RANKS + SPARE))-$(($(nproc --all) - 1))" $$ >/dev/null
# shellcheck source=bench/capped.sh
source "$(dirname "$0")/capped.sh"

for cpus in "" "$RANKS-$((RANKS + SPARE - 1))"; do
  echo "CAIRN_CPUS=$cpus"
  CAIRN_CPUS=$cpus CAIRN_SPOOL=${SPOOL:-$folder} taskset -c "0-$((RANKS - 1))" \
    mpirun --allow-run-as-root --host "localhost:$RANKS" --map-by core --bind-to core --mca plm isolated --mca pml ob1 \
    --mca btl self,vader --mca btl_vader_single_copy_mechanism none --mca oob_tcp_if_include lo \
    -n "$RANKS" solver_bench "$1" "$RANK_MB" "$ROUNDS" </dev/null
done
