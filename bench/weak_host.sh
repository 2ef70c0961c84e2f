#!/usr/bin/env bash
# Checkpoints of crowded ranks into their own hosts, with each effort in turn. A host is a namespace with a capped
# link, CORES cores of its own, a node and PER ranks. The last loses the share WEAK of its cores' time to a program
# of higher priority. capped.sh has the other settings. It needs `cairn` and jq on the PATH.
#
#   bench/weak_host.sh NEW_FOLDER_IN_MEMORY MESH_FOLDER [EFFORT...]
set -euo pipefail
: "${NODES:=12}" "${CORES:=2}" "${PER:=64}" "${RANK_MB:=8}" "${WEAK:=0}" "${VERSIONS:=3}" "${LINK:=150000000}"
: "${TLS:=on}" "${CAPACITY:=4GiB}" "${ARCHIVE:=1000000}"
# shellcheck source=bench/capped.sh
source "$(dirname "$0")/capped.sh"
mesh=$1 && shift
(($# > 0)) || set -- auto fast best

cores_of() { seq -s, $(($1 * CORES)) $((($1 + 1) * CORES - 1)); }
on_host() { ip netns exec "node$1" taskset -c "$(cores_of "$1")" "${@:2}"; }

for i in "${!hosts[@]}"; do taskset -apc "$(cores_of "$i")" "${pids[i]}" >/dev/null; done
for core in $(cores_of $((NODES - 1)) | tr , ' '); do
  chrt --fifo 1 taskset -c "$core" python3 -c "
import time
while True:
    end = time.monotonic() + 0.01 * $WEAK
    while time.monotonic() < end:
        pass
    time.sleep(0.01 * (1 - $WEAK))" &
done

for effort; do
  joined=()
  for ((i = 1; i < NODES; ++i)); do
    on_host "$i" cairn bench --join "${hosts[0]}:7100" 2>/dev/null &
    joined+=($!)
  done
  on_host 0 cairn bench --listen "${hosts[0]}:7100" --hosts "$NODES" --ranks $((NODES * PER)) --effort "$effort" \
    --bytes $((NODES * PER * RANK_MB))MB --versions "$VERSIONS" --compute 5s --data "$mesh" --no-readers \
    --no-restart --no-archive --no-read-back --json 2>"$folder/bench.log" |
    jq -r --arg effort "$effort" 'def short: map(. * 100 | round / 100) | join(" ");
      "\($effort): stalls \(.stall_s.each | short) s; CPU \(.client_cpu_s.each | short) s; ratio \([.compression_ratio] | short)"' ||
    { cat "$folder/bench.log" >&2 && exit 1; }
  wait "${joined[@]}"
done
