# `stage` exited 5 while a read-back was making its room

- **Found by** a tester (a model).
- **How it showed.** With a slow archive, a buffer of finished runs' last versions took no staged copy. `../last-good-copy.md` had caused it.
- **Cause.** Nodes refuse staged copies that wait for a slow eviction, so that reads do not queue behind them.
- **Fix.** They still do. `stage` waits while a read-back gets on, and tries again.
- **Tests.** `test_stage_waits_for_a_slow_read_back`.
