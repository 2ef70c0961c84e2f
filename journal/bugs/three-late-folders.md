# Folders that were mounted late hid the shards that were written before

- **Found by** a tester (a model): `three-late-folders-lose-a-version`, `recovery-on-bare-folders`.
- **How it showed.** Three of eight nodes started on bare mount points. A version was acknowledged, the mounts came, and it had lost more shards than its parity covers.
  If all nodes started so, status advised `recover`, which gave up versions that lay whole on the disks.
- **Cause.** All that a node remembered was in its folder, so on a bare mount point it passed for a wiped one.
- **Fix.** `FolderMounts`. Each node tells the others its folder's mount point, and the coordinator puts the table in the archive. A node with a new folder asks the others before it
  listens, and the archive as it starts. Each pair of nodes compares again when both are up, and `recover` reads the table first. A node whose path falls through to a file system above the known one
  only says so, until something is mounted there. A folder that itself remembers the deeper mount has been copied on purpose, and counts a move.
- **Tests.** `test_late_mounts.py`: the nodes' word with no archive, the archive's with no node, and the three ways on.
- **Cost.** One call between each two nodes at a start, the file `mounts` and the object `mounts`. A new folder waits up to 1 s for silent nodes. To run without the disk takes another `folder`, or a copy.
- **Weighed and dropped.** To carry the shards over fails if the host restarts before the mount, and does not undo a recovery. To hold every new folder until someone vouches for it
  would hide why a new cluster cannot reach its archive. `/etc/fstab` is wrong in containers.
- **A first version** asked over the node's shared channels. Nodes that were still starting became suspects, so a `stage` just after the start made two copies of an index,
  and `test_copies_are_found_after_their_owners_have_changed` failed.
- **What is left.** A node must have run once on the mounted disk, under this release and this address. A bare node that no other node and no archive could reach at its start serves for up to
  0.3 s after it comes up.
