# A checkpoint that the program deleted as bad stayed the restart point

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

- **Found by** a tester (a model): `exec-revives-a-deleted-checkpoint`.
- **Cause:** a deletion was looked for only at the meeting after a watchers' commit.
- **Fix:** the rank that deletes the last version's first file looks at the folder 5 s later, or at its exit. If that version's files are gone, none is new, and an older checkpoint of their kind is left, the version turns unfit.
- **Rejected:** marking at the next meeting. A program that makes room by "delete, barrier, write" would have all its versions unfit. One that cleans up at its end keeps them fit too.
- **Test:** `test_a_checkpoint_that_is_deleted_as_bad_turns_unfit` in test_exec_rules.py.
- **Limit:** a kill, or another rank's abort, within those 5 s leaves it fit.
- **Second cases:** the job had restarted from it, or deleted two (`exec-revives-a-checkpoint-deleted-at-restart`). All versions after the newest that is left now turn unfit: `test_a_restart_may_delete_several_checkpoints_as_bad`.
- **Script of the limit:** `exec-keeps-a-deleted-checkpoint-after-a-kill`.
- **Built and undone for that:** marking within the `unlink`. The script passed, and three of the six tests of deletions failed: making room and cleaning up each left whole versions unfit. Up to the kill, those programs make the script's calls, so a note for the next job could not tell them apart either.
