# In an outage, two new disks abort a save on a base that can still be read

- **Found by** a tester (a model): `two-new-disks-in-turn-abort-an-heir`. It is open.
- **Cause.** A persisted version is not repaired, so after two new disks it has no spare shard. Its heir would not survive a third failure unless the archive has the base, and the archive does not answer.
- **Why it stays.** The abort is the safe answer, and nothing is lost. The commit's repair could rebuild what is borrowed, as it does for packs that are known to be lost. But those shards have no room set aside, and in an outage none can be made. That was weighed, not tried.
