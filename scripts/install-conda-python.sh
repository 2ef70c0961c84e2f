#!/usr/bin/env bash
# Prints the path of a Python with analysts' tools in their current releases, installing conda-forge's if need be.
# Debian's are too old to behave alike. Without micromamba it prints nothing, and their tests are skipped.
set -euo pipefail

[[ -z ${CAIRN_CONDA_PYTHON:-} ]] || exec echo "$CAIRN_CONDA_PYTHON"
prefix=$("$(dirname "$0")/conda-prefix.sh" conda python=3.11 pip pytest numpy 'dask-core>=2026' netcdf4 \
  matplotlib-base xarray distributed zarr h5py)
echo "${prefix:+$prefix/bin/python}"
