#!/usr/bin/env bash
# examples/p4est/plot.py, with the wheel, while the solver is writing later versions.
set -euo pipefail

/usr/bin/python3 -m venv --system-site-packages --without-pip env
env/bin/python -m pip install --no-index --find-links "${CAIRN_BUILD:-$SOURCE/build}" cairn
cp "$SOURCE"/examples/p4est/* .
read -ra flags < <(pkg-config --cflags --libs cairn mpi-c)
g++ -std=c++17 -O1 -DOMPI_SKIP_MPICXX ./*.cpp "${flags[@]}" -lp4est -lsc -o solver

launch=(mpirun --oversubscribe -n 2)
((EUID != 0)) || launch+=(--allow-run-as-root)
"${launch[@]}" ./solver python-plot --steps 1000000 --every 4 --level 7 >solver.log &
solver=$!
trap 'kill "$solver"; wait' EXIT

MPLCONFIGDIR=$PWD env/bin/python plot.py python-plot 88 blob.png | tee plot.log
[[ $(head -c 4 blob.png) == $'\x89PNG' ]]

echo "== The slice has the solver's own mass, every version gave a sample, and the run went on meanwhile"
mass=$(sed -n 's/^saved step 88: .* mass //p' solver.log)
grep -F "plotted step 88: mass $mass, 22 samples" plot.log
(($(sed 's/.* //' plot.log) > 88))
