# The first start after an upgrade took a bare mount point for a lost disk

- **Found by** a tester (a model): `upgrade-before-the-mount`.
- **How it showed.** Status named no disk, and advised `recover`, which gave up a version that was whole on the unmounted disks.
- **Cause.** A node knows its disks by the mark in its folder, which 0.3.0 never wrote.
- **Fix.** A folder with a map and no mark has run before. If one of its disks has no `shards`, and no file system of its own, it counts as [unmounted](late-mount-hides-new-versions.md) and missing.
- **Test.** `test_an_upgraded_node_waits_for_a_disk_that_has_no_shards`.
- **Cost.** An empty disk that lies on the folder's file system, and is added with the upgrade, needs `mkdir DISK/shards`. The node says so.
