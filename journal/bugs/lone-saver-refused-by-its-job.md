# A rank that saved for all was refused by its own job

- **Found by** a tester (a model): `rank-0-saves-for-all`.
- **Showed** as "belongs to job mpi-1, which has a live writer", after all ranks had restarted under that token.
- **Cause:** a participant with no token took the `Store`'s own.
- **Fix:** rank 0 of 1 with no token saves under the one by which its `Run` is held.
- **Test:** `tests/python/test_history.py::test_a_lone_rank_saves_under_the_token_that_holds_the_run`.
- **Cost:** to be another job, it must give a token or use another `Run`.
