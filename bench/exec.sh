#!/usr/bin/env bash
# What `cairn exec` costs. It needs the targets cairn, cairn-object-service, cairn_exec and exec_bench, and an
# idle machine. Each round takes all cases in turn.
#
#   bench/exec.sh DIR stall [ROUNDS]    the stall and the compression, beside those of the library's own calls
#   bench/exec.sh DIR slow [ROUNDS]     the stall, beside that on a file system with a tenth of the buffer's rate,
#                                       which is bindfs with a cap
#   bench/exec.sh DIR solver [ROUNDS]   LAMMPS between checkpoints, and a small allreduce
#
# DIR is a new folder on the disk to use. With $LINK, the nodes' links are capped as in capped.sh.
set -euo pipefail
source=$(realpath "$(dirname "$0")/..")
PATH=$(realpath "${CAIRN_BUILD:-$source/build}")/bin:$PATH
work=$(realpath "$1")
part=$2
rounds=${3:-}
if [[ -n ${LINK:-} ]]; then
  NODES=6 CAPACITY=400MiB ARCHIVE=$((6 * LINK)) TLS=on
  # shellcheck source=bench/capped.sh
  source "$source/bench/capped.sh"
else
  mkdir "$work"
  trap 'cairn down "$work/cluster" >/dev/null; rm -r "$work"' EXIT
  cairn up "$work/cluster" --nodes 6 --capacity 1GiB --archive-rate 2GB/s --tls always >/dev/null
  export CAIRN_CONFIG=$work/cluster/client.toml
fi
# shellcheck source=tests/installed/mpi.bash
source "$source/tests/installed/mpi.bash"
cd "$work"
mkdir times job
modes=(blocks view stream)
checkpoint_bytes=$((256 << 20))

# measure CASE COMMAND... adds what a job prints to that case's figures.
measure() {
  (cd job && launch 4 "${@:2}" && rm -f chk*) |
    awk -v times="times/$1" '$2 == "first" { print $1 >>(times ", first"); next } { print >>times }'
}
median() { sort -g "times/$1" | awk '{ all[NR] = $1 } END { print all[int((NR + 1) / 2)] }'; }
compare() { awk "BEGIN { printf \"%s over %s: %.3f\n\", \"$1\", \"${2##*, }\", $(median "$1") / $(median "$2") }" >>ratios; }

forget() {
  cairn ls "$1" --json | /usr/bin/python3 -c 'import json, sys
last = json.load(sys.stdin)[-1]
print(last["bytes"] / last["stored_bytes"])' >>"times/compression, $2"
  cairn persist "$1" newest >/dev/null
  cairn prune "$1" --keep-last 1 >/dev/null
}
by_library() {
  measure "stall in s, the library" exec_bench native "native-$1"
  forget "native-$1" "the library"
}
by_exec() {
  measure "stall in s, $1, exec" cairn exec "$1" --history afresh --match 'chk*' --end 'chk*' --self-contained -- \
    exec_bench "$1" chk
  forget "$1" "$1, exec"
}
check_files() {
  (cd job && STEPS=1 launch 4 exec_bench "$1" chk >/dev/null)
  cairn restore "$1" newest restored >/dev/null
  cmp <(cat job/chk*) <(cat restored/chk*)
  rm -r job/chk* restored
}

stall() {
  export STEPS=${STEPS:-6}
  for round in $(seq "${rounds:-3}"); do
    by_library "$round"
    for mode in "${modes[@]}"; do by_exec "$mode"; done
  done
  for mode in "${modes[@]}"; do
    check_files "$mode"
    compare "stall in s, $mode, exec" "stall in s, the library"
  done
}

# The buffer's rate is that at which the library's own calls save a checkpoint.
slow() {
  export STEPS=${STEPS:-3}
  STEPS=6 by_library 1
  mkdir disk
  rate=$(awk "BEGIN { printf \"%d\", $checkpoint_bytes / $(median "stall in s, the library") / 10 }")
  echo "The file system takes $((rate / 1000000)) MB/s" >>ratios
  for round in $(seq "${rounds:-1}"); do
    for mode in "${modes[@]}"; do
      STEPS=6 by_exec "$mode"
      (
        bindfs --no-allow-other --write-rate="$rate" -o big_writes disk job
        trap 'fusermount -u job' EXIT
        SYNC=1 measure "stall in s, $mode, files" exec_bench "$mode" chk
      )
    done
  done
  for mode in "${modes[@]}"; do compare "stall in s, $mode, files" "stall in s, $mode, exec"; done
}

# It writes one checkpoint, and then runs on with none, which is what is timed.
lammps() {
  measure "$1" "${@:2}" lmp -in ../in.melt -var side 12 -var last 20 -log none
  sed -i -nE 's/^Loop time of ([0-9.]+).* for 1500 steps.*/\1/p; t; /^[0-9.]+$/p' "times/$1"
}
solver() {
  printf 'restart 0\nrun 1500\n' | cat "$source/tests/system/unchanged/in.melt" - >in.melt
  for round in $(seq "${rounds:-12}"); do
    measure "allreduce in us, plain" exec_bench allreduce chk
    measure "allreduce in us, exec" cairn exec "allreduce-$round" --match chk --end chk -- exec_bench allreduce chk
    lammps "LAMMPS in s, plain"
    lammps "LAMMPS in s, exec" cairn exec "lammps-$round" --match 'chk.*' --end 'chk.*.[0-9]*' --
  done
  compare "LAMMPS in s, exec" "LAMMPS in s, plain"
}

case $part in
stall | slow | solver) "$part" ;;
*) echo "$0: the second argument is stall, slow or solver" >&2 && exit 2 ;;
esac
echo "Median (least to most), of how many"
for file in times/*; do
  sort -g "$file" | awk -v name="${file#times/}" '{ all[NR] = $1 }
    END { printf "%-36s %.3f (%.3f to %.3f), %d\n", name, all[int((NR + 1) / 2)], all[1], all[NR], NR }'
done
cat ratios
