# A pool's saves were aborted, and a higher attempt did not help

- **Found by:** a tester (a model): `pool-keeps-an-old-restart`.
- **How it showed:** After a second `restart`, a save was aborted whenever a worker got a rank that it had restarted earlier. The error advised a higher attempt, which changed nothing. 0.3.0 committed those saves.
- **Cause:** A process keeps its last [pick](../restart-rule.md) for a rank under all attempts, and that came before the catalog's record of the rank's last restart.
- **Rejected:** Keying the process's pick by attempt. A program that restarts under attempt 0 and saves under a higher one would lose the check.
- **Tried and undone:** If the process had restarted the rank under lower attempts only, the rank's last restart under the save's attempt came first. A tester (a model) then had a paused and replaced process raise its attempt,
  as the error advises, and a version mixed two tries (`replaced-process-retries-into-the-new-try`). `test_a_higher_attempt_*` in tests/system/test_tries.py now guard against that.
- **Open:** To the store, such a worker looks the same as that replaced process, under any attempt. So it aborts the save. A new token, or new workers, is the way on. [The meeting](../restart-meeting.md) keeps that, and its error no longer advises a higher attempt.
- **Also tried and undone:** One ticket for each process, not for each of its ranks. That lets such a worker save. But a worker that restarts as rank 2 may still be running rank 1's first try, which would then join the second. `test_a_replaced_process_does_not_join_the_new_try` and `ARankThatWasInterrupted*` failed. An abort is the lesser harm.
