# Old disks in turn take the last good copy of a restart point (open)

- **Found by** a tester (a model), as a gap in [the fix for new disks](new-disks-take-the-last-good-copy.md).
- **How it shows.** A restart point's pack has a wrong bit. Three nodes in turn come back with a snapshot from before that version. `wait` exits 0 each time, and the version cannot be read. With empty disks it is kept.
- **Cause.** Restart points are checked only after a node reports an empty or lost disk, or retires. A snapshot has the shards of earlier versions, and the node cannot tell that it is one.
- **Test.** The script `old-disks-in-turn-take-the-last-copy`, which is expected to fail.
