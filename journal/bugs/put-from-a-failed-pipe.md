# `put` committed the torn output of a producer that had failed

- **Found by** a tester (a model): `put-from-failed-pipe`.
- **Showed** as exit 0, and a restart point that was cut short.
- **Cause:** a pipe's reader cannot learn how its writer ended.
- **Fix:** anything but a regular file needs `--allow-pipe`, and the refusal names `--command`.
- **Test:** `test_all_or_nothing.py::test_put_refuses_what_may_end_early`.
- **Cost:** scripts that pipe into `put` must change.
- **Design, and what was rejected:** [all-or-nothing.md](../all-or-nothing.md).
