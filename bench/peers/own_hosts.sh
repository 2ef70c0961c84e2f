#!/usr/bin/env bash
# A checkpoint into the job's own hosts, by Cairn and by SCR in turn. Each host is a namespace with a capped link, a
# node and PER ranks. ../capped.sh has the settings. It needs `cairn` and jq on the PATH, and without `peer_scr` there
# it times Cairn alone.
#
#   bench/peers/own_hosts.sh NEW_FOLDER_IN_MEMORY MESH_FOLDER
set -euo pipefail
: "${NODES:=16}" "${PER:=2}" "${BYTES:=1GB}" "${UNEVEN:=0}" "${ROUNDS:=3}" "${LINK:=12500000}" "${TLS:=on}"
: "${CAPACITY:=2GiB}" "${ARCHIVE:=0}" "${REDUNDANCY:=XOR}"
# shellcheck source=bench/capped.sh
source "$(dirname "$0")/../capped.sh"

# mpirun starts each host's ranks through this, and SCR tells hosts apart by their names.
cat >"$folder/enter" <<'SCRIPT'
#!/bin/sh
host=$1 && shift
exec ip netns exec "node$((${host##*.} - 10))" unshare --uts sh -c "hostname host-${host##*.} &&
  export SCR_CACHE_BASE=$SCR_FOLDER/$host SCR_CNTL_BASE=$SCR_FOLDER/$host && $*"
SCRIPT
chmod +x "$folder/enter"

by_scr() {
  mkdir -p "$folder/scr/prefix"
  SCR_FOLDER=$folder/scr SCR_USER_NAME=bench SCR_JOB_ID=$seed mpirun --allow-run-as-root --bind-to none \
    --host "$(printf "%s:$PER," "${hosts[@]}" | sed 's/,$//')" -n $((NODES * PER)) \
    --mca plm_rsh_agent "$folder/enter" --mca plm_rsh_no_tree_spawn 1 --mca routed direct --mca pml ob1 \
    --mca btl self,vader,tcp --mca btl_tcp_if_include "${hub%.*}.0/24" --mca oob_tcp_if_include "${hub%.*}.0/24" \
    --mca mpi_yield_when_idle 1 "$(command -v peer_scr)" "$folder/scr/prefix" "$REDUNDANCY" "$1" "$BYTES" 0 "$seed" \
    "$UNEVEN" </dev/null | xargs printf 'SCR: stall %.2f s, '
  echo "holds $(du -sB1000000 "$folder/scr" | cut -f1) MB"
  rm -r "$folder/scr"
}

by_cairn() {
  local joined=()
  for ((i = 1; i < NODES; ++i)); do
    ip netns exec "node$i" cairn bench --join "${hosts[0]}:7100" 2>/dev/null &
    joined+=($!)
  done
  ip netns exec node0 cairn bench --listen "${hosts[0]}:7100" --hosts "$NODES" --ranks $((NODES * PER)) \
    --bytes "$BYTES" --uneven "$UNEVEN" --empty-ranks 0 --seed "$seed" --versions 1 --no-readers --no-restart \
    --no-archive --json --run "run-$seed-$#" --data "$@" 2>"$folder/bench.log" |
    jq -r '"Cairn: stall \(.stall_s.median) s, lost \(.lost_s.median // .stall_s.median) s, ratio \(.compression_ratio)"' ||
    { cat "$folder/bench.log" >&2 && exit 1; }
  wait "${joined[@]}"
  cairn persist "run-$seed-$#" 1 >/dev/null
}

for ((seed = 1; seed <= ROUNDS; ++seed)); do
  if command -v peer_scr >/dev/null; then by_scr "$1"; fi
  by_cairn "$1"
  by_cairn "$1" --async --spool "$folder"
done
