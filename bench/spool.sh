#!/usr/bin/env bash
# The time that a solver loses to a checkpoint in the background, as a share of a blocking commit with the fast codec.
# Each rank has a tenth of the lab's 5 GB, and the lab's 55 MB/s of the nodes' links. capped.sh has the settings.
#
#   bench/spool.sh NEW_FOLDER MESH_DATA [blocking fast memory disk neither guessed]
#
# MESH_DATA is a folder of .npy files, or `field`. The spool is in NEW_FOLDER, unless SPOOL names another.
set -euo pipefail
: "${NODES:=16}" "${RANKS:=2}" "${RANK_MB:=500}" "${VERSIONS:=3}" "${TLS:=on}" "${ARCHIVE:=0}"
: "${LINK:=$((RANKS * 55000000 / NODES))}" "${CAPACITY:=$((RANKS * RANK_MB * 4 / NODES))MB}"
# shellcheck source=bench/capped.sh
source "$(dirname "$0")/capped.sh"

data=$1
shift
(($# > 0)) || set -- fast memory disk
: "${SPOOL:=$folder}"

for way; do
  site_spool=off
  case $way in
    blocking) flags=() ;;
    fast) flags=(--effort fast) ;;
    memory) flags=(--async --client-memory "$((RANK_MB + 64))MB") ;;
    disk) flags=(--async --spool "$SPOOL") ;;
    neither) flags=(--async) ;;
    guessed) flags=() site_spool=$SPOOL ;; # A blocking job's first version spools, as it cannot yet be told apart.
    *) echo "unknown way: $way" >&2 && exit 2 ;;
  esac
  CAIRN_SPOOL=$site_spool cairn bench --run "$way" --ranks "$RANKS" --bytes "$((RANKS * RANK_MB))MB" --uneven 0 \
    --versions "$VERSIONS" --data "$data" --no-readers --no-restart --no-archive --json "${flags[@]}" \
    >"$folder/$way.json" 2>"$folder/$way.log" || { cat "$folder/$way.log" >&2 && exit 1; }
  cairn persist "$way" newest >/dev/null
done

python3 - "$folder" "$@" <<'PYTHON'
import json, sys

runs = {way: json.load(open(f"{sys.argv[1]}/{way}.json")) for way in sys.argv[2:]}
base = next(iter(runs.values()))["stall_s"]["median"]
for way, run in runs.items():
    def each(name):
        return " ".join(f"{value:.2f}" for value in run[name]["each"]) if run.get(name) else "-"
    lost = run.get("lost_s") or run["stall_s"]
    print(f"{way}: share {lost['median'] / base:.3f}, first {lost['each'][0] / base:.3f}; stall {each('stall_s')};",
          f"blocked {each('blocked_s')}; lost {each('lost_s')}; cpu {each('client_cpu_s')};",
          f"ratio {run['compression_ratio']:.2f}; memory {run['client_memory_bytes'] >> 20} MiB;",
          f"wrong bytes {run['wrong_bytes']}")
PYTHON
