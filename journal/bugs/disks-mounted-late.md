# Disks that were mounted late cost their versions

- **Found by** a tester (a model): O6; `disks-not-mounted-at-boot`.
- **Showed** as status calling a version lost with no word of a disk, and `recover` giving it up.
- **Cause:** nothing remembered a node's disks, so a bare mount point passed for one.
- **Fix:** the folder's mark lists them. `MissingDisks` names one that is missing, takes it back when it appears, and has `recover` refuse without `--disks-gone`. See [the design](../whose-it-is.md).
- **Test:** `test_whose.py::test_recover_waits_for_disks_that_are_missing`.
- **Cost:** two new calls on the wire, and a flag after a real loss of disks.
