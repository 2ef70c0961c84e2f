# The manual's backup failed before the first version was persisted

- **Found by:** a tester (a model).
- **How it showed:** The last `rsync` exited 23, and the manual says to run the commands again until none fails.
- **Cause:** An archive has no `data/` until its first drain.
- **Fix:** That `rsync` has `--ignore-missing-args`. If `data/` is missing although versions need it, the `verify` that follows fails.
- **Test:** `test_a_backup_before_the_first_version`, which runs the page's own commands.
