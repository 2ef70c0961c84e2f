#!/usr/bin/env bash
# Runs LAMMPS, unchanged, and saves its restart files in Cairn after each leg. Whatever ends it, start it
# again, in any folder and with any number of ranks, and it continues from the newest fit version.
#
#   run.sh RUN LAST_STEP [STEPS_IN_A_LEG]      with CAIRN_CONFIG set, and perhaps LAUNCH="mpirun -n 64"
set -euo pipefail
run=$1 last=$2 leg=${3:-1000}
read -ra launch <<<"${LAUNCH:-mpirun}"
input=$(dirname "$0")/in.melt
# It ties the saves to the restore, so that of two copies of this script only one goes on.
job=(--job "$(</proc/sys/kernel/random/uuid)")

# Only exit code 3 means that there is nothing to restart from. An unreachable store must not start us afresh.
absent() { (($1 == 3)) || exit "$1"; }
"${launch[@]}" cairn restore "$run" restart state "${job[@]}" --extra move || { absent $?; mkdir -p state; echo 0 >state/step; }
step=$(<state/step)

while ((step < last)); do
  next=$((step + leg < last ? step + leg : last))
  "${launch[@]}" lmp -in "$input" -var from "$step" -var to "$next" -log "log.$next" -screen none
  step=$next
  echo "$step" >state/step
  "${launch[@]}" cairn save "$run" next state "${job[@]}" --step "$step"
done
cairn persist "$run" newest
