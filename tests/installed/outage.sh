#!/usr/bin/env bash
# The examples go on after an outage that outlasts their timeout. It mostly waits.
set -euo pipefail
cp "$SOURCE"/examples/{minimal.*,heat.f90} .
read -ra flags < <(pkg-config --cflags --libs cairn-fortran)
gcc minimal.c "${flags[@]}" -o c
g++ -std=c++17 minimal.cpp "${flags[@]}" -o cpp
gfortran minimal.f90 "${flags[@]}" -o fortran
mpifort heat.f90 "${flags[@]}" -o heat
/usr/bin/python3 -m pip install --no-index --no-deps --find-links "${CAIRN_BUILD:-$SOURCE/build}" --target . cairn

cairn up cluster --nodes 4 --capacity 64MiB
trap 'cairn down cluster' EXIT
export CAIRN_CONFIG=$PWD/cluster/client.toml
# shellcheck source=/dev/null
source "$SOURCE/tests/installed/mpi.bash"

# Each stops where it tells of its first checkpoint, as its output goes to a full pipe.
mkfifo pipe
exec 3<>pipe
dd if=/dev/zero of=pipe bs=4k oflag=nonblock 2>/dev/null || true
export PYTHONUNBUFFERED=1 GFORTRAN_UNBUFFERED_PRECONNECTED=y
programs=()
for program in ./c ./cpp ./fortran "/usr/bin/python3 minimal.py"; do
  bash -c "exec stdbuf -o0 $program" >pipe 2>>told &
  programs+=($!)
done
launch 2 bash -c 'exec ./heat heat-mpi 150 >pipe 2>>told' &
programs+=($!)
runs=(minimal-c minimal minimal-fortran heat heat-mpi)
for run in "${runs[@]}"; do
  until cairn persist "$run" 1 2>/dev/null; do sleep 0.2; done
done

cairn down cluster
tr -d '\0' <pipe 3<&- &
exec 3<&-
until (($(grep -o 'not saved:' told | wc -l) == 6)); do
  for program in "${programs[@]}"; do kill -0 "$program"; done
  sleep 1
done
cairn up cluster
for program in "${programs[@]}"; do wait "$program"; done
cat told

steps() { cairn ls "$1" --json | python3 -c 'import json, sys; print(*(one["step"] for one in json.load(sys.stdin)))'; }
diff <(for run in "${runs[@]}"; do steps "$run"; done) <(printf '%s\n' '10 30' '10 30' '10 30' '1 3' '50 150')
