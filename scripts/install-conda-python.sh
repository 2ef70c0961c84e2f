#!/usr/bin/env bash
# Prints the path of a Python with analysts' tools in their current releases, installing conda-forge's if need be.
# Debian's are too old to behave alike. Without micromamba it prints nothing, and their tests are skipped.
set -euo pipefail

prefix=$(realpath "$(dirname "$0")/..")/build-conda
if [[ -n ${CAIRN_CONDA_PYTHON:-} ]]; then
  echo "$CAIRN_CONDA_PYTHON"
elif [[ -x $prefix/bin/python ]]; then
  echo "$prefix/bin/python"
elif command -v micromamba >/dev/null; then
  micromamba create -qy -p "$prefix" --override-channels -c conda-forge \
    python=3.11 pip pytest numpy 'dask-core>=2026' netcdf4 >&2
  echo "$prefix/bin/python"
fi
