#!/usr/bin/env bash
# Builds the fuzzers with sanitizers and runs them all at once. Fails if any finds a bad input.
# Corpora, logs and findings stay in BUILD_FOLDER/fuzz/NAME, so the next run goes on from there.
set -euo pipefail

if [[ $# -lt 1 || $# -gt 2 || ! $1 =~ ^[1-9][0-9]*$ ]]; then
  echo "usage: $0 SECONDS [BUILD_FOLDER]" >&2
  exit 2
fi
seconds=$1
root=$(realpath "$(dirname "$0")/..")
build=$(realpath -m "${2:-$root/build-fuzz}")

cmake -S "$root" --preset asan -B "$build" -DCAIRN_FUZZ=ON >/dev/null
cmake --build "$build" --target fuzzers

declare -A running
trap 'kill "${running[@]}" 2>/dev/null; exit 130' INT TERM
for source in "$root"/tests/fuzz/*_fuzz.cpp; do
  name=$(basename "$source" .cpp)
  folder=$build/fuzz/$name
  mkdir -p "$folder/corpus"
  "$build/bin/$name" -max_total_time="$seconds" -timeout=30 -len_control=0 \
    -artifact_prefix="$folder/" "$folder/corpus" >"$folder/log" 2>&1 &
  running[$name]=$!
done

failed=0
for name in "${!running[@]}"; do
  log=$build/fuzz/$name/log
  if wait "${running[$name]}"; then
    echo "$name: $(tail -n 1 "$log")"
  else
    tail -n 40 "$log"
    echo "$name: FAILED, see $log"
    failed=1
  fi
  unset "running[$name]"
done
exit $failed
