# Three fixes of `exec` took in too much

A tester (a model) found these by reading the fixes. Each script passed on the code before them. The tests are in test_exec_rules.py.

## The rest of a deleted checkpoint became a version

- **Showed** as a fit version with only a header, when ranks deleted their files before writing them anew, and one was empty.
- **Cause:** any empty file that was deleted counted as a marker, and had what was left saved again.
- **Fix:** a file of the same kind of name as one with bytes is no marker. And a lost marker alone never saves a checkpoint again that has become smaller.
- **Rejected:** holding back every smaller second save. After a rename or a new `--also` file, the first version has stale names or notes, whatever scratch file has gone.
- **Test:** `test_the_rest_of_a_deleted_checkpoint_is_no_version`.
- **Limit:** a marker that goes together with a file that has bytes stays in its version.

## A rename replaced a folder that the program kept

- **Showed** in a program that tries `chk.1`, `chk.2` and so on until the rename succeeds. After a restart, step 3 went to `chk.1`.
- **Cause:** a target with only older stubs was emptied, whatever the rename was for.
- **Fix:** it gives way only to a checkpoint that is saved already, and to a name with another number only if the source is an older one too, as in a rotation.
- **Wrong guess:** that "the source is saved already" would do. A program can seek a free number for its backup too.
- **Test:** `test_a_kept_folder_is_in_a_renames_way`.
- **Limit:** a version cannot tell what was deleted after its commit. So a program that deletes `chk.1` last and then renames `chk` to it gets ENOTEMPTY, as after a kill at that moment without Cairn. One that tries `chk.old` and then `chk.older` replaces the first name, whose version keeps the bytes.

## A meeting waited for ever for a thread that was not there

- **Showed** as a stopped job, when a rank that starts a thread for each checkpoint had nothing to write.
- **Cause:** the wait for a thread's sign had no end.
- **Fix:** a rank owes that sign only while the thread that gave its last, or a younger one of the program's, lives. It looks in `/proc` when a sign is pending. Cairn's own threads now have a name, and do not count.
- **Rejected:** a limit of time, after which a slow thread's checkpoint would be split in silence, as before. Also committing when another rank begins the next checkpoint: the idle rank may begin that first, and two steps would mix.
- **Test:** `test_a_meeting_waits_for_no_thread_that_is_not_there`.
- **Open:** a thread that lives on looks the same whether it is idle or slow (`exec-stops-when-a-pools-rank-writes-nothing`). Up to the meeting, that script makes the calls of `test_a_meeting_waits_for_the_threads_that_write`, which must wait. Undoing the wait would turn a stop with a message into a silent half.
