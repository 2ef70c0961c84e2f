#!/usr/bin/env bash
# conda-prefix.sh NAME PACKAGE... prints the folder build-NAME, where it has installed those from conda-forge.
# Without micromamba it prints nothing.
set -euo pipefail

prefix=$(realpath "$(dirname "$0")/..")/build-$1
shift
# Tests that start together would delete each other's half-made installation.
exec 9<"$0"
flock 9
if [[ $(cat "$prefix/installed" 2>/dev/null) != "$*" ]]; then
  command -v micromamba >/dev/null || exit 0
  rm -rf "$prefix"
  said=$(micromamba create -y -p "$prefix" --override-channels -c conda-forge "$@" 2>&1 9<&-) || {
    printf '%s\n' "$said" "micromamba exited $? while installing $* into $prefix" >&2
    exit 1
  }
  echo "$*" >"$prefix/installed"
fi
echo "$prefix"
