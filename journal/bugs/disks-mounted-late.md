# Disks that were mounted late cost their versions

- **Found by** a tester (a model): O6; `disks-not-mounted-at-boot`.
- **Showed** as status calling a version lost with no word of a disk, and `recover` giving it up.
- **Cause:** nothing remembered a node's disks, so a bare mount point passed for one.
- **Fix:** the folder's mark lists them. `MissingDisks` names one that is missing, takes it back when it appears, and has `recover` refuse without `--disks-gone`. See [the design](../whose-it-is.md).
- **Test:** `test_whose.py::test_recover_waits_for_disks_that_are_missing`.
- **Cost:** three new calls on the wire, and a flag after a real loss of disks.
- **Mended since,** with tests in the same file: reads still called the version lost (`unmounted-disks-read-as-lost`), and a read-only disk counted as missing and as returned at once, so its node
  restarted for ever (`read-only-disk-restarts-its-node-for-ever`). Testers (models) found both. The test itself found that shards written just after a mount repeated the disk's serials, so that the node could not start; serials now follow the clock.
