# Nodes went on with a folder that a late mount had hidden

- **Found by** a tester (a model): `late-mount-over-the-folder`.
- **How it showed.** All nodes started 3 s before the disk with their `folder` was mounted. With every disk whole, status said that the catalog was lost. The advised `recover` then forgot an unpersisted version.
- **Cause.** A node made a new folder on the bare mount point, and never saw that its path had come to lead elsewhere.
- **Fix.** Every 200 ms, and before it marks anything, a node compares the lock that it holds in its folder and on each disk with the one at that path. If they differ, it starts again.
- **Test.** `test_a_node_takes_the_folder_that_is_mounted_over_its_own`.
- **Cost.** Five `stat` calls a second for each folder.
- **What is left.** `recovery-on-bare-folders`: if `recover` comes before the mount, the mount hides what was saved in between and is not persisted. A bare folder looks like a replaced disk, as all that a node remembers is in its folder. Waiting for the mount points in `/etc/fstab` would cover many hosts, but would stop nodes in containers whose `fstab` is never mounted. Keeping each node's mount point in the archive would be a full fix, and has not been tried.
