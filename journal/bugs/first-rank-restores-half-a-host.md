# With `--per host`, a host's first rank exited 0 with a part of the host's files

- **Found by** a tester (a model), under Slurm: `first-rank-restores-half-a-host`.
- **How it showed.** Four hosts' folders were restored by four ranks on two hosts. The second rank of each was refused, but the first replaced the files and exited 0.
- **Cause.** Each rank judged only the folders that fell to itself.
- **Fix.** Each judges its whole host, as far as the launcher shows it. So a host's other ranks no longer wait for a first that was refused.
- **Test.** Three more cases of `test_no_rank_is_given_an_empty_folder`.
- **Cost.** None.
- **What is left.** Only Slurm names a host's ranks. Elsewhere a first rank knows their count, which is enough if every rank would get a folder. If not, only the others exit 2, and so does the launch.
