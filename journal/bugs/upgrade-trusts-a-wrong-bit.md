# One wrong bit in one old member had a pinned version deleted

- **Found by** a tester (a model): `upgrade-one-bit`, `upgrade-bit-retires-node`.
- **Showed** as deleted packs, or a retired node, after an upgrade from 0.2.0.
- **Cause:** etcd has no checksums of what it has applied, and the merge let a damaged record beat four whole ones.
- **Fix:** a member that alone differs from two with the same last write adds only commits, fences and revocations.
- **Test:** `test_upgrade.py::test_a_damaged_member_does_not_beat_the_whole_ones`, `Merge.NoWrongBitInOneMemberChangesWhatTheOthersAgreeOn`.
- **Cost:** none recorded. A wrong bit in a member that lags, or that alone has the last write, still cannot be told from a divergence.
- **Design, and what was rejected:** [wrong-disks.md](../wrong-disks.md).
