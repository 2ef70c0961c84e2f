# `restore` of an ID ignored `--take-over`

Found by a tester (a model): F11 `restore-of-id-ignores-take-over`. The old job went on committing.

**Cause.** Only `restart` read the flag.

**Fix.** Any restore with the flag claims the run, once its version is known to exist. With `--archive` the flag is refused.

**Test.** `test_restoring_an_id_*` in tests/system/test_owners.py. **Cost.** None.
