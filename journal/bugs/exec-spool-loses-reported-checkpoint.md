# Under `cairn exec`, a spool lost a checkpoint that was reported as written

- **Found by** a tester (a model): `exec-sync-does-not-wait-for-spool`, `spool-off-in-the-file-is-a-folder`.
- **Showed** as a restart from the checkpoint before.
- **Cause:** `sync`, `syncfs` and `aio_fsync` had no hook, and any name in `client.toml` counted as a spool, even `off`.
- **Fix:** those calls wait. Only a usable folder in `CAIRN_SPOOL` counts, so a job that relied on the site's now waits for each commit.
- **Test:** `test_exec_spool.py`, `Config.ASpoolThatIsOffIsNoFolder`.
