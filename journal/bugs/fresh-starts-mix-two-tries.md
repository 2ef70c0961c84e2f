# Commands that started afresh twice mixed two tries

- **Found by:** reading the code, and a tester (a model): `empty-restore-lets-tries-mix`.
- **How it showed:** `restore RUN restart` exited 3 in both ranks. Rank 1 went back and got 3 again, and its second try committed beside rank 0's first.
- **Cause:** Restores were [counted](commands-going-back-mix-two-tries.md) only in a run with a version, and exit 3 was a failure.
- **Fix:** Exit 3 for `restart` or `newest` counts as a success. The counts stay until the run's first commit.
  A rank need not match the others' first call, since a launcher may have killed it when the first exited 3.
- **Test:** `test_tries.py::test_to_start_afresh_again_is_another_try`.
- **Cost:** Two catalog writes for each rank of a fresh start. If a rank was so killed and the same token starts afresh again, it needs a higher attempt.
