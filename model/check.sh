#!/usr/bin/env bash
# Runs the models' searches, and fails unless each ends as its table says. A model is NAME.pml for Spin, or NAME.cpp.
#   model/check.sh                  those in expected.txt, on up to 4 cores (or $JOBS)
#   model/check.sh --deep           those in deep.txt, one by one: each takes 8 cores, and a table of up to 8 GB
#   model/check.sh MODEL SETTING... one search, with the steps that lead to its error
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

for source in "$here"/*.cpp; do
  c++ -std=c++20 -O2 -march=native -pthread -o "$scratch/$(basename "$source" .cpp)" "$source"
done

# Searches in the current folder, and prints the promise that broke, or "holds" after a complete search.
search() {
  local model=$1
  shift
  if [[ -e $here/$model.cpp ]]; then
    if "$scratch/$model" "$@" >log 2>&1; then tail -n 1 log; else echo no_result; fi
    return
  fi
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
  # A search that stops at its first error takes less time than optimizing it would.
  [[ $expected == holds ]] || local optimize=-O0
  result=$(search "$@")
  states=$(awk '/states, stored/ { print $1 }' log)
  printf '%-21s %10s states %3d s  %s\n' "$result" "$states" $((SECONDS - start)) "$*"
  if [[ $result != "$expected" ]]; then
    echo "WRONG: expected $expected from: model/check.sh $*"
    [[ $result != no_result ]] || cat log
    return 1
  fi
  rm -r "$PWD"
}

cores=$(nproc)
jobs=${JOBS:-$((cores < 4 ? cores : 4))}
table=expected.txt
if [[ ${1:-} == --deep ]]; then
  jobs=1
  table=deep.txt
elif (($# > 0)); then
  cd "$scratch"
  [[ ! -e $here/$1.cpp ]] || set -- "$@" TRACE=1
  result=$(search "$@")
  if [[ -e $1.pml.trail ]]; then
    settings=("${@:2}")
    spin "${settings[@]/#/-D}" -t -T -B "$1.pml" || true
  else
    grep -vx "$result" log
  fi
  echo "$result"
  [[ $result == holds ]]
  exit
fi

export here scratch
export -f search check_row
sed 's/ *#.*//; /^$/d' "$here/$table" | xargs -L 1 -P "$jobs" bash -c 'check_row "$@"' row
echo "Every search ended as expected, in $SECONDS s."
