#!/usr/bin/env bash
# Uses the installation as a user would: installs once, starts one cluster from the installed programs, and runs
# the executable files of tests/installed/ side by side, $AT_ONCE at a time. With arguments, such as `cpp.sh`,
# it runs only those.
#
# Each starts in an empty folder outside the checkout. The cluster is shared, so each names its own runs. It gets:
#   PREFIX         the installation, which PATH, PKG_CONFIG_PATH and CMAKE_PREFIX_PATH also lead to
#   CAIRN_CONFIG   the cluster's client.toml
#   SOURCE         the checkout, to copy sources from
# One that cannot run here prints why, and exits 77.
set -euo pipefail
cd "$(dirname "$0")/.."
work=$(mktemp -d)
export SOURCE=$PWD PREFIX=$work/prefix CAIRN_CONFIG=$work/cluster/client.toml
trap '[[ ! -d $work/cluster ]] || "$PREFIX/bin/cairn" down "$work/cluster"; rm -rf "$work"' EXIT

names=("$@")
(($# > 0)) || mapfile -t names < <(find tests/installed -maxdepth 1 -type f -executable -printf '%f\n' | sort)

make install wheel bundle PREFIX="$PREFIX" >"$work/install.log" || { cat "$work/install.log" && exit 1; }
export PATH=$PREFIX/bin:$PATH PKG_CONFIG_PATH=$PREFIX/lib/pkgconfig CMAKE_PREFIX_PATH=$PREFIX
cairn up "$work/cluster" --nodes 4 --capacity 2GiB

# Under `set -e` a script ends without a word, so each notes the commands that fail.
cat >"$work/trace.bash" <<'END'
unset BASH_ENV
set -E
trap 'echo "${BASH_SOURCE[0]}:$LINENO: exit $? from: $BASH_COMMAND" >>"$FAILED_COMMANDS"' ERR
END

run_test() {
  local name=$1 start=$SECONDS code=0 traced=()
  mkdir -p "$work/tests/$name"
  : >"$work/$name.trace"
  [[ $name != *.sh ]] || traced=(BASH_ENV="$work/trace.bash" FAILED_COMMANDS="$work/$name.trace")
  # In a session of its own, it gets as large a share of the cores as each node.
  env -C "$work/tests/$name" "${traced[@]}" setsid --wait timeout --verbose 900 "$SOURCE/tests/installed/$name" \
    >"$work/$name.log" 2>&1 || code=$?
  if ((code == 0)); then
    echo "ok      installed/$name ($((SECONDS - start)) s)"
    echo "$name" >>"$work/passed"
  elif ((code == 77)); then
    echo "SKIPPED installed/$name: $(tail -n 1 "$work/$name.log")"
  else
    echo "FAILED  installed/$name ($((SECONDS - start)) s, exit $code)"
    tail -n 5 "$work/$name.trace" >>"$work/$name.log"
    echo "$name" >>"$work/failed"
  fi
}

: >"$work/passed"
for name in "${names[@]}"; do
  while (($(jobs -pr | wc -l) >= ${AT_ONCE:-6})); do wait -n || true; done
  run_test "$name" &
done
wait

if [[ -e $work/failed ]]; then
  while read -r name; do
    echo "==== The end of what installed/$name printed"
    tail -n 100 "$work/$name.log"
  done <"$work/failed"
  exit 1
fi
echo "All $(wc -l <"$work/passed") tests of the installation that ran passed."
