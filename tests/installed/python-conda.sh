#!/usr/bin/env bash
# The wheel under conda's Python, beside the tools that analysts use.
set -euo pipefail
export PYTHONDONTWRITEBYTECODE=1

python=$("$SOURCE/scripts/install-conda-python.sh")
if [[ -z $python ]]; then
  echo "There is no Python with dask and netCDF4. Set CAIRN_CONDA_PYTHON to one, or install micromamba."
  exit 77
fi
"$python" -m pip install --no-index --no-deps --target . --find-links "${CAIRN_BUILD:-$SOURCE/build}" cairn
cp -r "$SOURCE/tests/installed/conda" "$SOURCE/tests/python" .
# The second needs conda's C++ runtime, so the first must not have loaded the system's.
MPLCONFIGDIR=$PWD "$python" -c 'import cairn, matplotlib.pyplot'
PATH=$(dirname "$python"):$PATH PYTHONPATH=$PWD:$SOURCE/tools "$python" -m pytest conda python/test_{xarray,export}.py
