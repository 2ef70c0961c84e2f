# In an outage, two new disks abort a save on a base that can still be read

- **Found by** a tester (a model): `two-new-disks-in-turn-abort-an-heir`.
- **Cause.** A persisted version is not repaired, so after two new disks it has no spare shard. Its heir would not survive a third failure unless the archive has the base, and the archive does not answer.
- **Fix.** In an outage, [a restart point is rebuilt](new-disks-in-an-outage-take-the-last-copy.md) with all that it borrows. The same test shows it.
- **Later,** so was [a base that is older than the restart point](two-new-disks-abort-an-older-bases-heir.md).
