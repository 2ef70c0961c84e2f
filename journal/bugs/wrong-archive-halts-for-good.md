# One start with the wrong archive stopped a cluster for good

- **Found by** a tester (a model): `wrong-archive-halts-for-good`.
- **Showed** as "another cluster has been recovered from this archive", also after the `url` was corrected.
- **Cause:** a stranger's log was taken for a successor's, and that halt was stored.
- **Fix:** a node refuses another cluster's archive, and each cold start of a halted cluster reads the log's last known entry again.
- **Test:** `test_wrong_disks.py::test_a_start_with_the_wrong_archive_leaves_no_trace`.
- **Cost:** none recorded.
- **Design, and what was rejected:** [wrong-disks.md](../wrong-disks.md).
