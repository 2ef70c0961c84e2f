#!/usr/bin/env bash
# Debian's LAMMPS is saved, killed, restored from the archive and continued by examples/lammps/run.sh. It must end
# exactly as it does when it continues from its own files.
set -euo pipefail
cp -r "$SOURCE/examples/lammps" example
# shellcheck source=tests/installed/mpi.bash
source "$SOURCE/tests/installed/mpi.bash"
export -f launch
export LAUNCH="launch 2"
leg=100
mkdir killed continued reference wider

(cd killed && exec setsid ../example/run.sh melt 1000000 $leg) &
job=$!
# The job has a session of its own, which its ranks share.
kill_job() {
  while pids=$(ps -o pid= -o stat= -s $job | awk '$2 !~ /Z/ { print $1 }') && [[ $pids ]]; do
    xargs kill -KILL <<<"$pids" || true
  done
}
trap kill_job EXIT
cairn watch melt --all --count 2 --timeout 5m
kill_job
trap - EXIT
rm -r killed

# A commit may have been in flight. Claiming the run settles it.
saved=$(cairn restore melt restart look --take-over)
cairn persist melt "$saved"
cairn evict melt "$saved"
cairn ls melt | grep -E "^ *$saved +persisted +no "
last=$(((saved + 1) * leg))
(cd continued && ../example/run.sh melt $last $leg)
[[ $(cd continued && echo log.*) == "log.$last" ]]

cd reference
mkdir state
for ((step = 0; step < last; step += leg)); do
  $LAUNCH lmp -in ../example/in.melt -var from $step -var to $((step + leg)) -screen none
done
echo $last >state/step
cd ..
diff -r reference/state continued/state
if cmp -s look/restart.0 continued/state/restart.0; then
  echo "the atoms did not move" && exit 1
fi

cairn mark melt newest unfit
(cd wider && LAUNCH="launch 3" ../example/run.sh melt $((last + leg)) $leg)
cairn get melt newest restart.2 | cmp - wider/state/restart.2
grep "on 3 procs for $leg steps with 2048 atoms" wider/log.$((last + leg))

# It goes back in a used folder, which has a file of a third rank that the fit version lacks.
for version in $((saved + 2)) $((saved + 3)); do cairn mark melt "$version" unfit; done
(cd wider && ../example/run.sh melt $last $leg)
cairn restore melt newest again
diff -r reference/state again
