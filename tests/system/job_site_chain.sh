# shellcheck shell=bash disable=SC2016
# What an ordinary user does on the site of job_site.sh. test_job_site.py judges the files that it leaves.
until [[ $(sinfo -hNo %t | grep -c '^idle$') == 6 ]]; do sleep 0.2; done

# submit NAME SBATCH-FLAGS ARCHIVE JOB-FLAGS COMMAND
submit() {
  printf '#!/bin/bash\ntrap : TERM\ncairn job --archive %s --timeout 3m %s -- bash -euc %q\necho $? >%s.code\n' \
    "$3" "$4" "$5" "$1" >"$1.sh"
  # shellcheck disable=SC2086
  sbatch --parsable --output "$1.out" $2 "$1.sh" >"$1.id"
}
await() { until [[ -s $1 ]]; do [[ $1 == *.code || ! -s ${1%.*}.code ]] && sleep 0.1 || exit; done; }
save='echo $SLURM_JOB_ID >state; cairn put sim $SLURM_JOB_ID k=state --ranks 1'
mpi='mpirun --host $CAIRN_HOSTS -n $CAIRN_HOST_COUNT'
solver="$mpi p4est_advection melt --every 30 --level 6"

# Beside all the rest, a job meets its time limit.
submit limit '-w c6 -t 1' limit '--signal USR1 --notice 0s' \
  'trap "cairn put sim 1 k=limit.sh --ranks 1" USR1; while :; do sleep 0.1; done'

submit first '-w c[1-4] -n 8' melt '' "$solver --steps 30"
await first.code

submit cancelled '-w c[2-5]' melt '--folder /dev/shm' \
  "mkdir ex; $mpi --wdir ex cairn exec ex --match 'chk*' --end close -- /srv/program 1
   $save; echo >cancelled.ready; exec srun sleep 600"
await cancelled.ready
cairn get sim newest k --archive melt >seen
submit rival '-w c1' melt --accept-loss true
await rival.code
scancel "$(<cancelled.id)"
await cancelled.code

submit death '-w c[1-5] --no-kill' melt '--retries 1' \
  "if ((CAIRN_RETRY == 0)); then $solver --steps 60; echo c3 >kill; srun sleep 600; fi
   $solver --steps 90"
await death.code
await limit.code
