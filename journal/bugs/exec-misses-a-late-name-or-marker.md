# Under `cairn exec`, a last name or a marker came too late for its version

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

- **Found by** a tester (a model), twice. Each restart found the checkpoint before, and was stopped.

| It showed with | Cause | Fix | Test, in test_exec_rules.py |
|---|---|---|---|
| `chk.3.done` after `chk.3.h5` | The 5 counts as part of the number | Built and undone: ignoring such endings. A tester (a model) then held `chk.3.busy` over a barrier, which stopped the job or stayed in its versions | |
| A barrier between the close of `chk.3.new` and its rename to `chk.3` | A rename with no known word counted only before the next meeting | One that only drops a suffix may follow one meeting | `test_a_barrier_may_come_before_it_loses_a_suffix` |

**Open** (`exec-misses-a-late-name-or-marker`): `chk.3.done` after `chk.3.0` looks like the lock `sim1.lock` after `sim1.0003`, which must not be saved. A rename from `chk.new` to `chk.last` after a barrier looks like a rotation before the next checkpoint, and saving those [was a bug](exec-watchers-misjudge.md). An `--end` that names the marker or the rename avoids both.
