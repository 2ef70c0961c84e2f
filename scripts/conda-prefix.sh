#!/usr/bin/env bash
# conda-prefix.sh NAME PACKAGE... prints the folder build-NAME, where it has installed those from conda-forge.
# Without micromamba it prints nothing.
set -euo pipefail

prefix=$(realpath "$(dirname "$0")/..")/build-$1
shift
if [[ $(cat "$prefix/installed" 2>/dev/null) != "$*" ]]; then
  command -v micromamba >/dev/null || exit 0
  rm -rf "$prefix"
  micromamba create -qy -p "$prefix" --override-channels -c conda-forge "$@" >&2
  echo "$*" >"$prefix/installed"
fi
echo "$prefix"
