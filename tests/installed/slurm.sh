#!/usr/bin/env bash
# examples/slurm/job.sh, with stand-ins for srun and scontrol: it is warned and requeued, is cut short in a leg,
# finishes, and never starts afresh because the store is away.
set -euo pipefail
cp "$SOURCE/examples/slurm/job.sh" .
mkdir bin
export PATH=$PWD/bin:$PATH SLURM_JOB_ID=77 SLURM_NTASKS=3

cat >bin/srun <<'END'
#!/usr/bin/env bash
export SLURM_STEP_ID=$$ BATCH_PID=${BATCH_PID:-$PPID}
for ((rank = 0; rank < SLURM_NTASKS; ++rank)); do
  SLURM_PROCID=$rank "$@" &
  tasks+=($!)
done
highest=0
for task in "${tasks[@]}"; do
  wait "$task"
  code=$?
  ((code < highest)) || highest=$code
done
exit $highest
END
cat >bin/scontrol <<'END'
#!/usr/bin/env bash
echo "$@" >>asked
cairn ls batch >when-asked
END
cat >bin/simulate <<'END'
#!/usr/bin/env bash
echo "start $START" >>"$1/rank-$SLURM_PROCID"
leg=$(wc -l <"$1/rank-$SLURM_PROCID")
((SLURM_PROCID == 0)) || exit 0
case $START/$leg in
  1/2) kill -USR1 "$BATCH_PID" ;;
  2/4) touch "$1/debris" && exit 9 ;;
  3/5) touch "$1/finished" ;;
esac
END
chmod +x bin/*

exits() {
  local code=0
  "${@:2}" || code=$?
  ((code == $1)) || { echo "exit code $code, not $1" && exit 1; }
}

exits 0 env START=1 ./job.sh batch simulate
[[ $(<asked) == "requeue 77" ]]
grep -E '^ *2 +persisted' when-asked
exits 9 env START=2 SLURM_RESTART_COUNT=1 ./job.sh batch simulate
exits 2 env START=away CAIRN_CONFIG=absent.toml ./job.sh batch simulate
exits 0 env START=3 SLURM_JOB_ID=78 ./job.sh batch simulate
cairn ls batch | grep -E '^ *5 +persisted'
[[ $(<asked) == "requeue 77" ]]

cairn restore batch newest result
[[ $(cd result && echo *) == "finished rank-0 rank-1 rank-2" ]]
printf 'start %s\n' 1 1 2 3 3 | cmp - result/rank-2

echo "== Started twice, one job goes on and the other is stopped"
cat >bin/twin <<'END'
#!/usr/bin/env bash
((SLURM_PROCID == 0)) || exit 0
touch "began-$SLURM_JOB_ID"
until [[ -e began-81 && -e began-82 ]]; do sleep 0.1; done
echo "$SLURM_JOB_ID" >>"$1/legs"
(($(wc -l <"$1/legs") < 3)) || touch "$1/finished"
END
chmod +x bin/twin
for job in 81 82; do
  { SLURM_JOB_ID=$job ./job.sh twice twin && echo 0 || echo $?; } | tail -n 1 >"exit-$job" &
done
wait
[[ $(sort exit-81 exit-82 | xargs) == "0 7" ]]
[[ $(cairn newest twice) == 3 && $(cairn get twice 3 legs | sort -u | wc -l) == 1 ]]

echo "== It runs a leg again after a mark, and stops if every version is unfit"
cairn mark batch 5 unfit
exits 0 env START=3 SLURM_JOB_ID=79 ./job.sh batch simulate
cairn ls batch | grep -E '^ *6 +persisted'
[[ $(cairn get batch 6 .leg) == 5 ]]
cairn mark batch 1 unfit
exits 7 env START=4 SLURM_JOB_ID=80 ./job.sh batch simulate
