#!/usr/bin/env bash
# The main job on 16 new nodes with TLS: tiny versions, then checkpoints beside readers and the drain, then a restart.
# It fails if a byte is wrong. It needs `cairn` on the PATH.
#
#   bench/job.sh NEW_FOLDER DATA [FLAGS OF cairn bench]
#
# DATA is a folder of .npy files, or `random`. With $LINK, the nodes' links are capped as in capped.sh.
set -euo pipefail
: "${NODES:=16}" "${BYTES:=4GB}" "${VERSIONS:=3}"
if [[ -n ${LINK:-} ]]; then
  CAPACITY=2GiB ARCHIVE=$((NODES * LINK / 10)) TLS=on
  # shellcheck source=bench/capped.sh
  source "$(dirname "$0")/capped.sh"
else
  folder=$(realpath "$1")
  shift
  mkdir "$folder"
  trap 'cairn down "$folder" >/dev/null; rm -r "$folder"' EXIT
  cairn up "$folder" --nodes "$NODES" --capacity "$((2 * NODES))GiB" --archive-rate 400MB/s --tls always >/dev/null
  export CAIRN_CONFIG=$folder/client.toml
fi

job() {
  cairn bench --no-archive --json "${@:2}" >"$folder/$1.json" 2>"$folder/$1.log" ||
    { cat "$folder/$1.log" >&2 && exit 1; }
}
job tiny --ranks 8 --bytes 8KiB --versions 30 --period 50ms --no-readers --no-restart
job large --ranks 32 --bytes "$BYTES" --versions "$VERSIONS" --readers 4 --read-rate "${READ_RATE:-200}" --data "$@"

python3 - "$folder" "${1##*/}" <<'PYTHON'
import json, sys

tiny, large = (json.load(open(f"{sys.argv[1]}/{name}.json")) for name in ("tiny", "large"))
cell = large["read_s"]["during_checkpoint"]
print(f"{sys.argv[2]}: stalls", *(f"{stall:.2f}" for stall in large["stall_s"]["each"]),
      f"s; restart {large['restart_s']['buffer']:.2f} s; cell {cell['p50'] * 1e3:.1f}, p99 {cell['p99'] * 1e3:.0f} ms;",
      f"ratio {large['compression_ratio']:.2f}; CPU {large['client_cpu_s']['median']:.1f} s;",
      f"{large['client_memory_bytes'] >> 20} MiB; tiny {tiny['stall_s']['median'] * 1e3:.1f} ms")
PYTHON
