# A halted catalog had a committed version deleted

- **Found by** a tester (a model): `halted-catalog-deletes`.
- **Showed** as a version that `recover` kept if it ran at once, and not after 20 s.
- **Cause:** the halted catalog went on with its leases, aborted the version, and had its shards and notes deleted.
- **Fix:** a halted catalog runs no deadlines and announces no fates.
- **Test:** `test_wrong_disks.py::test_a_halted_catalog_lets_no_lease_end`.
- **Cost:** none recorded.
- **Design, and what was rejected:** [wrong-disks.md](../wrong-disks.md).
