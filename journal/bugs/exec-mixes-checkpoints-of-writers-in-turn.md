# Under `cairn exec`, writers that take turns share a version

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

- **Found by** a tester (a model): `exec-mixes-checkpoints-of-writers-in-turn`.
- **Showed** when one rank wrote each checkpoint, another each time, and no barrier followed. Fit versions held `chk1` with `chk2`, or `chk2` and `chk3` with the note of step 2. The last checkpoint could stay unsaved.
- **Cause:** two rules of the watchers. A file from a rank that was idle last time is a late part of that checkpoint. And they wait for each rank that wrote last time, so they commit only once it has written the checkpoint after.
- **No fix was built, as none can work:** rank 1's `chk1` and then rank 0's `chk2` are the very calls of two ranks that write one checkpoint as `chk1` and `chk2`, one of them slowly. Dropping either rule makes half of such a checkpoint the fit restart point, [as it once did](exec-watchers-misjudge.md). Stopping the job would refuse that program.
- **Open:** a barrier after each checkpoint avoids it (`writers_rotate` in test_exec_rules.py).
