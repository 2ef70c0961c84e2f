# A node that has never run on its disk takes the bare mount point for an empty folder

- **Found by** a tester (a model): `first-upgraded-start-on-bare-folders`. **Open.**
- **How it showed.** At the first start after an upgrade from 0.3.0, three of six nodes started before their `folder` was mounted. A whole version was called lost until the mounts came. One that was saved meanwhile then lay hidden below them.
- **Cause.** 0.3.0 recorded no mounts, so [nobody remembers them](three-late-folders.md). Folders that are moved to new disks are in the same state until their first start there.
- **Why the store cannot tell.** Every file, on the nodes and in the archive, is then the same as if those three folders had been wiped on hosts with no disks of their own. There it is right to go on.
- **Weighed, and not built.** A new folder could wait for an operator if others have the same path on a mount, or if more than two are empty at once. The first refuses mixed clusters that are right today, and misses a start with all disks late.
  The second stops every cluster that has lost three nodes' folders, and needs a way to vouch for each.
- **Test.** The script moves the folders, so that it needs no old program. The upgrade's steps say to mount first.
