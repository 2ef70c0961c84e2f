# Jobs of two Slurm clusters shared a token

- **Found by** a tester (a model): P24; `two-slurm-clusters-one-token`.
- **Showed** as two versions that each had one part from each job. All four tasks exited 0.
- **Cause:** the two jobs had one ID, and the token did not tell their clusters apart.
- **Fix:** it includes `SLURM_CLUSTER_NAME` and the job's start.
- **Test:** `Launcher.ASlurmThatBeginsAgainGivesOtherTokens` checks the start. Only the script varies the cluster's name.
- **Cost:** a script that spelled a token out must take it from `--json` or the error.
