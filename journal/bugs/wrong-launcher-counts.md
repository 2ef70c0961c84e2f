# Of several launchers, the wrong one gave the rank

- **Found by** a tester (a model): K26; `inner-launcher-loses`, `workers-under-mpirun`, `leftover-rank`, `srun-inherits-mpirun`, `srun-inherits-mpich`, `flux-per-host`.
- **Showed** as two parts of four committed, as four tasks that all restored rank 0's files, and as `--per host` refused under Flux.
- **Cause:** the first launcher of a fixed list whose variables were set counted. No order serves every nesting.
- **Fix:** the variables that were set last count, unless another sign has more processes. Then the launch is refused.
- **Test:** `test_ranks.py`: `test_workers_inside_tasks_commit_all_their_parts`, `test_flux_says_which_ranks_share_a_host`. Also `test_slurm.py::test_a_job_submitted_under_mpirun_takes_its_ranks_from_srun`.
- **Cost:** a process under a launcher reads its ancestors' variables in `/proc`. Launchers that disagree need flags.
- **Design, and what was rejected:** [several-launchers.md](../several-launchers.md).
