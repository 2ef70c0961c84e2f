# A token that came again restored an older version

- **Found by** a tester (a model): K24; `token-repeats`, `mpirun-in-container`, `second-restore-goes-back`, `second-restore-on-fewer-ranks`.
- **Showed** as ranks that exited 0 with version 1 over newer files, after Slurm was set up anew or workers were restarted.
- **Cause:** `peek` remembered a token's version, and noticed a new launch only if the first rank asked again.
- **Fix:** a token alone never selects an older version, and `srun`'s tokens have its port and the job's start.
- **Test:** `test_ranks.py::test_a_token_that_comes_again_gets_no_older_version`, `test_slurm.py::test_job_ids_that_begin_again_are_other_jobs`.
- **Cost:** a reader of several ranks can be refused if a commit falls between its first rank and its last.
- **Design, and what was rejected:** [several-launchers.md](../several-launchers.md).
