#!/usr/bin/env bash
# How much longer an MPI solver runs when it has a rank bound to every core, and a node beside each HOST_CORES of
# them. A rank saves 13 MB for each second of computing, as with 4 GB every five minutes, and the nodes drain that
# meanwhile. It needs cairn and solver_bench on the PATH. See journal/busy-solver.md.
#
#   bench/solver_beside.sh NEW_FOLDER MESH_FOLDER
set -euo pipefail
: "${RANKS:=$(nproc)}" "${HOST_CORES:=4}" "${PERIOD:=3}" "${RANK_MB:=$((PERIOD * 40 / 3))}" "${ROUNDS:=5}"
nodes=$((RANKS / HOST_CORES))
folder=$1
mkdir "$folder"
trap 'cairn down "$folder/cluster" >/dev/null; rm -r "$folder"' EXIT
cairn up "$folder/cluster" --nodes "$nodes" --capacity "$((RANKS * RANK_MB * 3))MB" --tls always \
  --archive "$folder/archive" >/dev/null
export CAIRN_CONFIG=$folder/cluster/client.toml
for ((node = 0; node < nodes; ++node)); do
  first=$((node * HOST_CORES))
  taskset -acp "$first-$((first + HOST_CORES - 1))" "$(<"$folder/cluster/node-$node.pid")" >/dev/null
done

mpirun --allow-run-as-root --host "localhost:$RANKS" --map-by hwthread --bind-to hwthread --mca plm isolated \
  --mca pml ob1 --mca btl self,vader --mca btl_vader_single_copy_mechanism none --mca oob_tcp_if_include lo \
  -n "$RANKS" solver_bench "$2" "$RANK_MB" "$ROUNDS" "$PERIOD" </dev/null
for file in "$folder"/cluster/node-*.pid; do cat "/proc/$(<"$file")/stat"; done |
  awk -v gb="$(((2 * ROUNDS + 2) * RANKS * RANK_MB))e-3" -v tick="$(getconf CLK_TCK)" \
    '{ cpu += $14 + $15 } END { printf "The nodes took %.2f s of CPU for a GB\n", cpu / tick / gb }'
