# With an archive from before its last recovery, a cluster persisted nothing and was called healthy

- **Found by** a tester (a model): O20; `backup-from-before-a-recovery`.
- **Showed** as a buffer that would fill, while `wait` exited 0 and `recover` found nothing to do.
- **Cause:** a log of a lower incarnation was refused, and status set `healthy` before it added that problem.
- **Fix:** none of its own. See [an older copy](older-copy-is-erased.md), and [the start with this one](older-backup-locks-out-all-nodes.md).
- **Test:** `test_whose.py::test_nodes_start_with_an_archive_from_before_their_recovery` covers the start. Only the script goes on to status and `recover`.
- **Cost:** none recorded.
