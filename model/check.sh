#!/usr/bin/env bash
# Runs every search in expected.txt with Spin, and fails unless each ends as that table says.
#   model/check.sh                  all of them, on up to 4 cores (or $JOBS)
#   model/check.sh MODEL SETTING... one search, with the steps that lead to its error
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

# Searches in the current folder, and prints the promise that broke, or "holds" after a complete search.
search() {
  local model=$1
  shift
  cp "$here"/*.pml .
  if ! {
    spin "${@/#/-D}" -a "$model.pml" &&
      cc "${optimize:--O1}" -w -DSAFETY -DNOREDUCE -DMEMLIM=1500 -o pan pan.c &&
      ./pan -n -b -m500000 -w22
  } >log 2>&1; then
    echo no_result
  elif grep -q 'assertion violated' log; then
    sed -n 's/.*assertion violated \([a-z_]*\).*/\1/p' log | sed 's/^unreached$/reached/'
  elif grep -q 'errors: 0' log && ! grep -qE 'not completed|too small|out of memory' log; then
    echo holds
  else
    echo no_result
  fi
}

check_row() {
  local expected=$1 result states start=$SECONDS
  shift
  cd "$(mktemp -d -p "$scratch")"
  # But for the largest, a search that stops at its first error takes less time than optimizing it would.
  [[ $expected == holds || $* == *"MEMBERS=5 CHANGES=2"* ]] || local optimize=-O0
  result=$(search "$@")
  states=$(awk '/states, stored/ { print $1 }' log)
  printf '%-19s %8s states %3d s  %s\n' "$result" "$states" $((SECONDS - start)) "$*"
  if [[ $result != "$expected" ]]; then
    echo "WRONG: expected $expected from: model/check.sh $*"
    [[ $result != no_result ]] || cat log
    return 1
  fi
  rm -r "$PWD"
}

if (($# > 0)); then
  cd "$scratch"
  result=$(search "$@")
  if [[ -e $1.pml.trail ]]; then
    settings=("${@:2}")
    spin "${settings[@]/#/-D}" -t -T -B "$1.pml" || true
  else
    cat log
  fi
  echo "$result"
  [[ $result == holds ]]
  exit
fi

export here scratch
export -f search check_row
cores=$(nproc)
sed 's/ *#.*//; /^$/d' "$here/expected.txt" |
  xargs -L 1 -P "${JOBS:-$((cores < 4 ? cores : 4))}" bash -c 'check_row "$@"' row
echo "Every search ended as expected, in $SECONDS s."
