#!/usr/bin/env bash
# Starts a cluster on this machine, shows its promises one by one, times the main job, and cleans up.
# Everything that it shows, it also checks. Programs come from $CAIRN_BUILD/bin.
set -euo pipefail

PATH=$(cd "${CAIRN_BUILD:-$(dirname "$0")/../build}/bin" && pwd):$PATH
work=$(mktemp -d "${TMPDIR:-/var/tmp}/cairn-demo.XXXXXX")
export CAIRN_CONFIG=$work/cluster/client.toml
cd "$work"

clean_up() {
  local code=$? job
  trap '' INT TERM HUP PIPE
  set +e
  for job in $(jobs -p); do kill -KILL "$job" && wait "$job"; done 2>/dev/null
  if [[ $code == 1 ]]; then tail -n 5 cluster/logs/* >&2; fi
  signal CONT archive 2>/dev/null
  cairn down cluster >/dev/null 2>&1 || [[ ! -d cluster ]] || code=1
  rm -rf "$work"
  exit "$code"
}
trap clean_up EXIT
trap 'exit 130' INT TERM HUP PIPE

scene() { printf '\n%s\n' "$*"; }
say() { printf '   %s\n' "$*"; }
die() { printf 'The demo failed: %s\n' "$*" >&2; exit 1; }

# signal NAME PART: sends it to the process group of a node or of the archive.
signal() { kill "-$1" -- "-$(cat "cluster/$2.pid")"; }

# expect CODE COMMAND...: keeps the command's output in the file said.
expect() {
  local code=0
  "${@:2}" >said 2>&1 || code=$?
  [[ $code == "$1" ]] || die "'${*:2}' exited with $code, not $1: $(head -c 2000 said)"
}

# await WHAT COMMAND...
await() {
  local end=$((SECONDS + 120))
  until "${@:2}" >/dev/null 2>&1; do
    ((SECONDS < end)) || die "waited two minutes for $1"
    sleep 0.1
  done
}

# fresh FILE MEBIBYTES
fresh() { head -c "$2M" /dev/urandom >"$1"; }
# holds VERSION KEY FILE
holds() { cairn get star "$1" "$2" | cmp -s - "$3" || die "$2 of version $1 is not what was written"; }
state_of() { cairn ls star | awk -v id="$1" '$1 == id { print $2 }'; }
is_open() { [[ $(state_of "$1") == open ]]; }
is_healthy() { cairn status --json | grep -q '"buffer_healthy": *true'; }
archive_bytes_read() { cairn status --json | tr -d ' \n' | sed 's/.*"archive":{[^}]*"bytes_read":\([0-9]*\).*/\1/'; }

# checkpoint VERSION MEBIBYTES: four ranks write a block each, which stays in the file VERSION.RANK.
checkpoint() {
  local rank ranks=()
  for rank in 0 1 2 3; do
    fresh "$1.$rank" "$2"
    cairn put star "$1" "box/$rank=$1.$rank" --rank "$rank" --ranks 4 --job "job-$1" >/dev/null &
    ranks+=($!)
  done
  for rank in "${ranks[@]}"; do wait "$rank" || die "version $1 did not commit"; done
}
holds_checkpoint() { for rank in 0 1 2 3; do holds "$1" "box/$rank" "$1.$rank"; done; }

scene "Starting 6 buffer nodes with 512 MiB in all, and an archive that takes 100 MB/s."
expect 0 cairn up cluster --nodes 6 --capacity 512MiB --archive-rate 100MB/s

scene "1. Four ranks commit versions while a reader follows them."
cairn watch star --all --count 3 >followed &
reader=$!
for version in 1 2 3; do
  checkpoint "$version" 4
  await "the reader to see version $version" grep -qx "$version" followed
  holds_checkpoint "$version"
  say "version $version: committed, seen by the reader, and read back exactly"
done
expect 0 wait "$reader"

scene "2. A writer is killed in the middle of version 4."
mkfifo stream
cairn put star 4 box/0=1.0 --rank 0 --ranks 2 --job job-4 2>survivor &
survivor=$!
cairn put star 4 box/1=- --allow-pipe --rank 1 --ranks 2 --job job-4 <stream &
victim=$!
exec 3>stream
head -c 24M /dev/urandom >&3 # The stream stays open, so this rank cannot finish.
await "version 4 to open" is_open 4
{ kill -KILL "$victim" && wait "$victim"; } 2>/dev/null || true
exec 3>&-
expect 4 wait "$survivor"
say "the other rank is told: $(cat survivor)"
expect 3 cairn get star 4 box/0
[[ $(cairn newest star) == 3 ]] || die "version 3 is no longer the newest"
say "nothing of version 4 can be read, and the newest version is still 3"

scene "3. A buffer node is killed while version 5 exists only in the buffer."
signal STOP archive
checkpoint 5 8
[[ $(state_of 5) == committed ]] || die "version 5 should be committed and not yet persisted"
signal KILL node-2
holds_checkpoint 5
say "with the archive paused and node 2 dead, version 5 reads back exactly"
checkpoint 6 8
holds_checkpoint 6
say "version 6 commits on the five that are left"
expect 0 cairn up cluster
await "the buffer to heal" is_healthy
say "node 2 is back, and the buffer is healthy"

scene "4. The archive is still paused, so the buffer fills."
fresh big 64
for ((version = 7; ; ++version)); do
  ((version < 16)) || die "the buffer took more than its capacity"
  code=0
  cairn put star "$version" all=big --ranks 1 --when-full refuse >said 2>&1 || code=$?
  ((code == 0)) || break
done
((code == 5)) || die "version $version exited with $code: $(cat said)"
say "version $version, whose writer would not wait, is refused: $(cat said)"
last=$((version + 1))
fresh last 96
cairn put star "$last" all=last --ranks 1 >/dev/null &
writer=$!
await "version $last to open" is_open "$last"
sleep 3
is_open "$last" || die "version $last was not held back"
say "version $last is held back, and no unpersisted version makes way for it"
holds_checkpoint 5
signal CONT archive
expect 0 wait "$writer"
say "the archive resumes, the drain makes room, and version $last commits"

scene "5. A cold restart."
expect 0 cairn persist star "$last"
expect 0 cairn evict star "$last"
before=$(archive_bytes_read)
holds restart all last
fetched=$((($(archive_bytes_read) - before) >> 20))
((fetched >= 96)) || die "only $fetched MiB came from the archive"
say "version $last is evicted; its 96 MiB come back exactly, and $fetched MiB leave the archive"

scene "6. The main job: 8 ranks checkpoint a mesh while 2 readers read cells, and 6 ranks restart."
cairn bench --ranks 8 --bytes 192MiB --versions 5 --period 2s --data field 2>said | sed 's/^/   /' ||
  die "$(tail -n 1 said)"

scene "Everything held, in $SECONDS s. Stopping the cluster."
