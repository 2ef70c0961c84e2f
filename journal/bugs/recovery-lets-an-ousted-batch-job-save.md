# A recovery let a batch job save that had been shut out

**Found by** a tester (a model).

**How it showed.** Slurm job 200 took a run over from job 100. After a recovery, 100's next `srun cairn save` became the restart point, and 200 was refused as a second history.

**Cause.** Each launch has a new token, so fences do not keep a batch job out; `RunRecord::ousted` does. We added that list without asking who else rebuilds the record.
The log did not carry it, and three places in the recovery made a fresh record without it.

**Fix.** Entries and bulletins carry the list beside each fence, and records that lack the fence take the list with it. The recovery keeps it where it ends an owner.
The first version passed one recovery and failed a second: a surviving record with no owner was not carried over at all. The test recovers twice for that reason.

**Left.** A take-over of a run that has no owner, as just after a recovery, makes no fence. Its list reaches the log with the run's next one.

**Test.** `test_a_batch_job_stays_shut_out_through_recoveries` in `tests/system/test_lost_fences.py`.
