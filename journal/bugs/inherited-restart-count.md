# A requeued Slurm job counted as its first try, if it had inherited the count

- **Found by** a tester (a model), on Slurm 22.05: `requeued-follow-up-job-counts-as-its-first-try`.
- **How it showed.** A job that had been requeued once submitted the next. That saved, was requeued, and started afresh by mistake. Its save became the restart point.
- **Cause.** `sbatch` hands on `SLURM_RESTART_COUNT`, and Slurm sets it only above 0. So both tries had 1. Before 23.02 there is no start time, and a heterogeneous job's is not used.
- **Fix.** Where there is a count and no start time, a process below `slurmstepd: [JOB.batch]` adds that daemon's process ID, [as under PBS](batch-job-was-misnamed.md). The title is demanded, so no step can take another mark and be refused.
- **Rejected, untried.** Asking `scontrol` for the true count: every rank would call the controller.
- **Test.** `test_slurm_tells_two_starts_with_one_count_apart`.
- **Open.** The tasks of `srun` do not descend from the script, and no variable of theirs differs between the tries but those that differ between steps. Nor does the title show where `/proc` hides other users. That is `requeued-pbs-ranks-count-as-their-first-try`.
- **Since 0.7.0** [one rule](../never-choose-a-parent.md) replaces this fix, and ends what it left open.
