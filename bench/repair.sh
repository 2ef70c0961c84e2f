#!/usr/bin/env bash
# Times the repair of one version after the last of 8 nodes with capped links loses its disk. The archive has the
# given fault until then, and the drain that follows is timed too. capped.sh has the settings.
#
#   bench/repair.sh NEW_FOLDER damage_upload=1
#   bench/repair.sh NEW_FOLDER rate=100000
set -euo pipefail
: "${NODES:=8}" "${CAPACITY:=384MiB}" "${ARCHIVE:=0}" "${BYTES:=1280MiB}" "${LINK:=25000000}"
# shellcheck source=bench/capped.sh
source "$(dirname "$0")/capped.sh"

set_archive() {
  AWS_ACCESS_KEY_ID=cairn AWS_SECRET_ACCESS_KEY=$(<"$folder/secret") \
    cairn-object-service fault --endpoint "http://$hub:7430" "$@" >/dev/null
}

set_archive "$@"
cairn bench --run r --ranks 8 --bytes "$BYTES" --versions 1 --no-readers --no-restart --no-read-back --no-archive \
  >/dev/null
sleep "${DELAY:-1}"
began=$EPOCHREALTIME
wipe_node $((NODES - 1))
cairn wait --timeout 10m
# Repair must read the whole version once. Whatever else the links carry does not count.
awk -v began="$began" -v now="$EPOCHREALTIME" -v bytes="$(numfmt --from=auto "${BYTES%B}")" \
  -v links=$(((NODES - 1) * LINK)) \
  'BEGIN { s = now - began; printf "repair: %.1f s, at %d%% of the surviving links\n", s, 100 * bytes / s / links }'
SECONDS=0
set_archive clear=1 "rate=$ARCHIVE"
cairn persist r newest
echo "drain: $SECONDS s"
cairn verify r newest
echo "nodes counted as down: $(cat "$folder"/[0-9]*.log | grep -c '"event":"node_down"')"
