# A late mount hid the versions that were saved before it

- **Found by** a tester (a model): `late-mount-hides-new-versions`.
- **How it showed.** All nodes started before their disks were mounted, and status was healthy. A version was acknowledged. After the mount its shards lay beneath it, and `recover` could only give it up.
- **Cause.** A bare mount point passed for a new disk, and took shards.
- **Fix.** The folder's mark has each disk's mount point. If a path now falls through to a file system above that, and has no known disk, the node leaves it out until something is mounted there.
- **Test.** `test_no_shard_goes_to_a_bare_mount_point`.
- **Cost.** One more field in `node-name`. A node whose only disk is not mounted is down. To move shards to the root file system on purpose takes another path, or a copy of the disk.
- **What is left.** The node must have started once with the disk mounted. If its `folder` is not mounted either, [the others remember](three-late-folders.md).
