#!/usr/bin/env bash
# Runs `cairn bench` on 16 nodes of one machine whose links are capped like separate hosts', with an archive that
# falls behind. It needs root, works in namespaces of its own, and takes `cairn` from the PATH.
#
#   bench/backlog.sh NEW_FOLDER [FLAGS OF cairn bench]
#
# LINK and ARCHIVE are in bytes a second, and CAPACITY is each node's. The defaults hold two versions of 1.29 GB.
set -euo pipefail
(($$ == 1)) || exec unshare --net --pid --fork --kill-child --mount-proc "$0" "$@"

folder=$(realpath "$1")
shift
site=$(dirname "$0")/site.sh
hub=10.202.0.1
cap=(root tbf rate "${LINK:-25000000}bps" burst 256kb latency 50ms)
hosts=(10.202.0.{10..25})

mkdir "$folder"
trap 'kill $(jobs -p); wait; rm -r "$folder"' EXIT
od -An -N16 -tx1 /dev/urandom | tr -d ' ' >"$folder/secret"
options=(--buffers "$(IFS=, && echo "${hosts[*]}")" --archive "$hub" --secret "$folder/secret" --tls off
  --capacity "${CAPACITY:-240MiB}" --archive-rate "${ARCHIVE:-40000000}")

mount -t tmpfs none /run
ip link set lo up
ip link add hub up type bridge
ip address add "$hub/24" dev hub
"$site" archive "${options[@]}" --folder "$folder/archive" &>"$folder/archive.log" &
for i in "${!hosts[@]}"; do
  ip netns add "node$i"
  ip link add name "port$i" up master hub type veth peer name eth0 netns "node$i"
  ip -n "node$i" -batch - <<<$'link set lo up\nlink set eth0 up\n'"address add ${hosts[i]}/24 dev eth0"
  tc qdisc add dev "port$i" "${cap[@]}"
  tc -n "node$i" qdisc add dev eth0 "${cap[@]}"
  ip netns exec "node$i" "$site" node "$i" "${options[@]}" --folder "$folder/$i" &>"$folder/$i.log" &
done

"$site" client "${options[@]}" --folder "$folder"
export CAIRN_CONFIG=$folder/cluster.toml
for _ in {1..120}; do
  (($(cairn status --json 2>/dev/null | grep -o '"serving": *true' | wc -l) < ${#hosts[@]})) || break
  sleep 1
done
cairn bench --ranks 32 --bytes 1.29GB --versions 4 --period 10s --no-readers --no-restart --no-read-back "$@"
