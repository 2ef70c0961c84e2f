# A script that a task had submitted waited for ranks that did not exist

- **Found by** a tester (a model): `batch-job-from-a-step`, `chained-batch-script`.
- **Showed** as a `save` that waited out its deadline, and exited 4.
- **Cause:** `sbatch` passes on the old step's variables.
- **Fix:** the title of the script's parent, `slurmstepd: [JOB.batch]`, shows that it is one rank.
- **Test:** `test_slurm.py::test_a_script_submitted_by_a_task_is_one_rank`, `Launcher.ABatchScriptIsNotTheStepThatSubmittedIt`.
- **Cost:** none recorded. Where `/proc` hides other users' processes, it may still need `--ranks 1`.
- **Design, and what was rejected:** [several-launchers.md](../several-launchers.md).
