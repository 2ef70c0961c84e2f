# In an outage, two new disks abort a save on an older base

- **Found by** a developer, as the rest of [a tester's find](two-new-disks-in-turn-abort-an-heir.md).
- **How it shows.** Versions 1 and 2 are persisted, the archive goes away, and two of five nodes get new disks in turn. Version 1 can still be read, but a `put --base 1` exits 4 at its deadline. With one new disk it commits.
- **Cause.** In an outage only the restart point is rebuilt, so the older base has no spare shard. Its heir would not survive another failure unless the archive has the base, and the archive does not answer.
- **Open.** Nothing is lost. The commit's repair could rebuild what is borrowed, but those shards have no room set aside, and in an outage none can be made.
- **Test.** `two-new-disks-abort-an-older-bases-heir` in `tests/known_bugs/scripts`.
