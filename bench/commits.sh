#!/usr/bin/env bash
# Times what a version costs beside its bytes, on local nodes with TLS and disks in memory.
# Usage: commits.sh [BIN], a folder with cairn and scale_bench. docs/figures.md has the figures.
set -euo pipefail
PATH=$(realpath "${1:-$(dirname "$0")/../build/bin}"):$PATH
folder=$(mktemp -d -p /dev/shm)
trap 'cairn down "$folder/cluster" >/dev/null; rm -r "$folder"' EXIT
cairn up "$folder/cluster" --nodes 16 --capacity 4GiB --tls always --archive "$folder/archive" >/dev/null
export CAIRN_CONFIG=$folder/cluster/client.toml

job() {
  cairn bench --no-readers --no-restart --no-archive --json "${@:2}" 2>/dev/null | python3 -c 'import json, sys
figures = json.load(sys.stdin)
print(sys.argv[1], *("%s %.1f ms" % (name, figures[name + "_s"]["median"] * 1e3) for name in ("stall", "commit", "client_cpu")), sep="; ")' "$1"
}

job "8 KiB on 8 ranks" --ranks 8 --bytes 8KiB --versions 100 --period 30ms --no-read-back
job "4 KiB on each of 256" --ranks 256 --bytes 1MiB --block-size 4KiB --empty-ranks 0 --uneven 0 --versions 11 --period 200ms
job "128 MB in large blocks" --ranks 4 --bytes 128MB --versions 3
job "128 MB in 2 million" --ranks 4 --bytes 128MB --block-size 64 --versions 3
scale_bench commit "$folder/cluster" --ranks 8000 --keys 200000 --scatter | tail -1
scale_bench protocol --writers 100000 --nodes 512 --seconds 2 |
  awk '$3 == "|" && $2 > 0 && NR > 3 { printf "%s: the coordinator takes %.2f s, and %d ms at once\n", $1, $2 * $6 / 100, $NF }'
