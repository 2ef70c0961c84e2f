# `persist` confirmed a version that a restored backup's log lacked

- **Found by** a tester (a model).
- **How it showed.** The backup was put in place under running nodes, and had the packs but not the entry. `persist` exited 0, and a repeated mark gave no warning.
- **Cause.** The check looked only at packs, and the wait for the log only at the catalog.
- **Fix.** A client's check that lacks no pack also demands the log's last entry. No change counts as logged while the log is known to be behind or to have a gap.
- **Tests.** `test_nothing_is_confirmed_that_a_backups_log_lacks`.
- **Cost.** One more request for each part of such a check.
