#!/usr/bin/env bash
# The tests that need an NVIDIA GPU, against an installation and the cluster of $CAIRN_CONFIG. They need CuPy and
# PyTorch, and in $CAIRN_AMREX an AMReX that was built for CUDA, in 3D, without MPI and relocatable device code.
set -euo pipefail
cd "$(dirname "$0")/.."
CAIRN_TEST_GPU=1 python3 -m pytest python/test_devices.py

program=$(mktemp)
trap 'rm "$program"' EXIT
cairn=$(pkg-config --variable=prefix cairn)
nvcc -std=c++17 -O2 -arch=native --extended-lambda --expt-relaxed-constexpr gpu/gpu_test.cu -o "$program" \
  -I"$cairn/include" -I"$CAIRN_AMREX/include" -L"$cairn/lib" -L"$CAIRN_AMREX/lib" -lcairn -lamrex_3d -lcurand
LD_LIBRARY_PATH=$cairn/lib:${LD_LIBRARY_PATH:-} "$program"
