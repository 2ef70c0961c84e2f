# Nodes went on with a folder that a late mount had hidden

- **Found by** a tester (a model): `late-mount-over-the-folder`.
- **How it showed.** All nodes started 3 s before the disk with their `folder` was mounted. With every disk whole, status said that the catalog was lost. The advised `recover` then forgot an unpersisted version.
- **Cause.** A node made a new folder on the bare mount point, and never saw that its path had come to lead elsewhere.
- **Fix.** Every 200 ms, and before it marks anything, a node compares the lock that it holds in its folder and on each disk with the one at that path. If they differ, it starts again.
- **Test.** `test_a_node_takes_the_folder_that_is_mounted_over_its_own`.
- **Cost.** Five `stat` calls a second for each folder.
- **Mended since:** [such a node now waits for the mount](three-late-folders.md).
