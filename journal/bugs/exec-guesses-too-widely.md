# Three fixes of `exec` took in too much

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

A tester (a model) found these by reading the fixes. Each script passed on the code before them. The tests are in test_exec_rules.py.

## The rest of a deleted checkpoint became a version

- **Showed** as a fit version with only a header, when ranks deleted their files before writing them anew, and one was empty.
- **Cause:** any empty file that was deleted counted as a marker, and had what was left saved again.
- **Fix:** a file of the same kind of name as one with bytes is no marker. And a lost marker alone never saves a checkpoint again that has become smaller.
- **Rejected:** holding back every smaller second save. After a rename or a new `--also` file, the first version has stale names or notes, whatever scratch file has gone.
- **Test:** `test_the_rest_of_a_deleted_checkpoint_is_no_version`.
- **Open, and the fix's cost** (`exec-keeps-a-lock-that-goes-with-a-scratch-file`, found by a tester (a model)): a marker that goes together with a file that has bytes stays in its version. Those are the calls of a program that has begun to delete its checkpoint.
- **Why the fix stays:** with the lock, the version has every byte, and a restart that passes it over is stopped with a message. The bug made a header alone the fit restart point in silence, for which a rule could prune the whole checkpoint.

## A rename replaced a folder that the program kept

- **Showed** in a program that tries `chk.1`, `chk.2` and so on until the rename succeeds. After a restart, step 3 went to `chk.1`.
- **Cause:** a target with only older stubs was emptied, whatever the rename was for.
- **Fix:** it does not give way if its name has a number that the source lacks, unless the source is an older checkpoint too, as in a rotation.
- **Wrong guess:** that only a source which is saved already should pass. A program can seek a free number for its backup too. And a tester (a model) showed ENOTEMPTY in every restart of one that renames `chk.tmp` to `chk.a` and `chk.b` in turn (`takes_two_folders_in_turn`).
- **Test:** `test_a_kept_folder_is_in_a_renames_way`.
- **Limit:** a version cannot tell what was deleted after its commit. So a program that deletes `chk.1` last and then renames `chk` to it gets ENOTEMPTY, as after a kill at that moment without Cairn (`exec-older-numbered-folder-blocks-a-rename`). One that tries `chk.old` and then `chk.older` replaces the first name, whose version keeps the bytes.
- **Why the fix stays:** two numbered slots are likelier than a search by rename, but their failure is a clear stop with every version whole. The bug silently put step 3 in place of step 1, where the program would take step 2 for its newest.

## A meeting waited for ever for a thread that was not there

- **Showed** as a stopped job, when a rank that starts a thread for each checkpoint had nothing to write.
- **Cause:** the wait for a thread's sign had no end.
- **Built and undone:** a rank owed that sign only while its last signer, or a younger thread of the program's, showed in `/proc`. The script passed. But a tester (a model) started one rank's thread a step later than the other's, and got two fit halves with no message.
- **Rejected:** a limit of time, which would split a slow thread's checkpoint likewise. Also committing when another rank begins the next checkpoint: the idle rank may begin that first, and two steps would mix.
- **Open** (`exec-stops-when-a-threads-rank-writes-nothing`): at the meeting, a rank that will write nothing has done what one has that starts late. Undoing the wait would turn a stop with a message into a silent half.
