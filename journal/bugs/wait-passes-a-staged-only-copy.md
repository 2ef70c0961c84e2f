# `wait` returned while only staged copies held a version

- **Found by** a tester (a model): `wait-passes-a-staged-only-copy`.
- **How it showed.** After `recover --older-archive`, a pinned version that was not the restart point existed only as staged copies. `cairn wait` exited 0, and status said that the cluster survives any one host. One new disk then lost the version.
- **Cause.** The repair of a kept version left out each segment with too few shards, as evicted, so it ended with nothing due.
- **Fix.** It asks the nodes for staged copies of those segments, and reports one that it finds as having no holders. The version then awaits repair until the buffer no longer keeps it. Staged copies still [get no shards](kept-version-is-not-repaired.md).
- **Beside it.** Status said "0 B to go" and "done in about 0.0s" meanwhile. It now counts the version's whole stored size, and gives no time.
- **Test.** `test_wait_waits_only_for_what_is_kept_with_no_parity` in tests/system/test_kept_parity.py.
- **Cost.** Such a version is surveyed every 5 s. `wait` also waits for a kept version whose staged segments are all among those that the archive still has.
