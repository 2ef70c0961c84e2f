# A backup that was cut short stayed so

- **Found by:** a tester (a model), as `interrupted-copy-stays-cut`.
- **How it showed:** The manual's commands were interrupted and run again. All exited 0, and an older version was cut short in the copy. A move then gave up the original.
- **Cause:** They used `cp -au`. A file that `cp` did not finish is newer than its source, so it is skipped for ever.
- **Fix:** They use `rsync`, which gives a file its name only when it is whole.
- **Tried:** One `rsync` of all folders. It lists the log long before it reads the head, which is rewritten in place, so a tester (a model) found a gap in nearly every backup of a busy cluster. The log now has a command of its own.
- **Test:** `test_a_copy_that_was_cut_short_is_completed`, `test_a_version_that_is_persisted_during_a_backup_leaves_no_gap`. All tests of backups now run the page's own commands.
- **Cost:** The tests need `rsync`.
