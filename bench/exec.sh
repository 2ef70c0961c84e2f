#!/usr/bin/env bash
# What `cairn exec` costs, beside the library's own calls and plain files: stall, compression, a small allreduce
# and a solver's time. It needs the targets cairn, cairn-object-service, cairn_exec and exec_bench, LAMMPS, and an
# idle machine.
#
#   bench/exec.sh DIR [ROUNDS]    DIR is a new folder on the disk to use. Each round takes all cases in turn.
set -euo pipefail
source=$(realpath "$(dirname "$0")/..")
PATH=$(realpath "${CAIRN_BUILD:-$source/build}")/bin:$PATH
rounds=${2:-5}
mkdir "$1"
work=$(realpath "$1")
cd "$work"
trap 'cairn down "$work/cluster" >/dev/null; rm -r "$work"' EXIT
cairn up cluster --nodes 6 --capacity 1GiB >/dev/null
export CAIRN_CONFIG=$work/cluster/client.toml
# shellcheck source=tests/installed/mpi.bash
source "$source/tests/installed/mpi.bash"
mkdir times

# measure CASE COMMAND... adds what a job prints to that case's figures. Its run is called as the case is.
measure() {
  mkdir job
  (cd job && launch 4 "${@:2}") >>"times/$1"
  rm -r job
}
forget() {
  cairn ls "$1" --json | /usr/bin/python3 -c 'import json, sys
last = json.load(sys.stdin)[-1]
print(last["bytes"] / last["stored_bytes"])' >>"times/compression, $2"
  cairn persist "$1" newest >/dev/null
  cairn prune "$1" --keep-last 1 >/dev/null
}
solver() {
  measure "$1" "${@:2}" lmp -in "$source/tests/system/unchanged/in.melt" -var every 2000 -var side 12 -var last 2000 -log none
  sed -i -nE 's/^Loop time of ([0-9.]+).*/\1/p; t; /^[0-9.]+$/p' "times/$1"
}

for ((round = 0; round < rounds; round++)); do
  measure "stall in s, the library" exec_bench native "native-$round"
  forget "native-$round" "the library"
  for mode in blocks view stream; do
    measure "stall in s, $mode, exec" cairn exec "$mode-$round" --match 'chk*' --end 'chk*' -- exec_bench $mode chk
    forget "$mode-$round" "$mode, exec"
    measure "stall in s, $mode, synced file" env SYNC=1 exec_bench $mode chk
  done
  measure "allreduce in us, plain" exec_bench allreduce chk
  measure "allreduce in us, exec" cairn exec "allreduce-$round" --match chk --end chk -- exec_bench allreduce chk
  solver "LAMMPS in s, plain"
  solver "LAMMPS in s, exec" cairn exec "lammps-$round" --match 'chk.*' --end 'chk.*.[0-9]*' --
done

echo "Median (least to most), of how many"
for file in times/*; do
  sort -g "$file" | awk -v name="${file#times/}" '{ all[NR] = $1 }
    END { printf "%-34s %.3f (%.3f to %.3f), %d\n", name, all[int((NR + 1) / 2)], all[1], all[NR], NR }'
done
