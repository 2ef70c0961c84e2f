# Two starts of a job passed for one, and one job for two

- **Found by:** a tester (a model): `requeued-pbs-job-counts-as-its-first-try`, `heterogeneous-job-is-refused`.
- **How it showed:** A requeued job of PBS or LSF started afresh unnoticed. The parts of a heterogeneous Slurm job refused each other. Both were shown by the schedulers' variables.
- **Cause:** PBS and LSF change no variable at a requeue, and the parts of a Slurm job have different start times.
- **Fix:** The start time is left out for such a Slurm job. Under PBS and LSF, a process that surely descends from the batch script adds that script's process and host. Two origins differ by that only if both have it.
- **Test:** `test_a_requeued_job_has_read_nothing` in tests/system/test_reads_and_claims.py; `AScriptAndItsStepsShareTheirBatchJob` in tests/unit/client/launcher_test.cpp. No real PBS or LSF was at hand.
- **Rejected:** Telling starts apart by their tokens. The manual asks for a new token at each launch, so a correct script would be refused at its second save.
- **A second case:** A launcher's ranks descend from its daemons, and looked the same in both starts. "PBS changes no variable" was wrong: OpenPBS's source shows that it draws `PBS_JOBCOOKIE` on the first host at each start, and gives it to all tasks. It is a secret, so 32 bits of a digest now name the start. See `test_pbs_tells_the_ranks_of_two_starts_apart`.
- **A third case:** LSF's manual says that `LSB_RESTART` is set when a job is run again after its host has failed, or is migrated. It is now part of the name, which tells such a start from the first. See `test_lsf_tells_the_ranks_of_a_rerun_from_the_first`.
  `LS_JOBPID` and `LSB_JOBRES_CALLBACK` would tell all starts apart, but nothing says that a task keeps the script's values, and a profiler uses the first as the ID of a step. If they differ, every correct job is refused.
- **Open:** Ranks of LSF's other starts, or that get the job's ID without the cookie: `requeued-pbs-ranks-count-as-their-first-try`. Their environment and calls equal those of a correct second launch.
- **Since 0.7.0** [one rule](../never-choose-a-parent.md) replaces this fix, and ends what it left open.
