# A pool's saves were aborted, and a higher attempt did not help

- **Found by:** a tester (a model): `pool-keeps-an-old-restart`.
- **How it showed:** After a second `restart`, a save was aborted whenever a worker got a rank that it had restarted earlier. The error advised a higher attempt, which changed nothing. 0.3.0 committed those saves.
- **Cause:** A process keeps its last [pick](../restart-rule.md) for a rank under all attempts, and that came before the catalog's record of the rank's last restart.
- **Fix:** If the process has restarted the rank under lower attempts only, the rank's last restart under the save's attempt comes first. If there is none, the process's pick still counts.
- **Test:** `test_a_higher_attempt_*` in tests/system/test_tries.py.
- **Cost:** Reports have a new field.
- **Still open:** A pool that goes back under the same attempt has such saves aborted until it raises the attempt. To the store, its worker looks the same as a replaced process that still saves its old try, and to admit that would mix two tries.
- **Rejected:** Keying the process's pick by attempt. A program that restarts under attempt 0 and saves under a higher one would lose the check.
