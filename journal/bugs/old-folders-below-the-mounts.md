# Old contents below the mount points served an older state

- **Found by** a tester (a model): `old-folders-under-the-mounts-serve`.
- **How it showed.** The nodes' folders had been copied to new disks, which were mounted over the old contents. After a power cut the nodes started before the mounts. Status was healthy, and the newest version was an older one.
- **Cause.** Only a node with a new folder read the archive's `mounts`. These folders were old, and remembered no mount.
- **Fix.** A coordinator reads that object as part of its comparison with the archive's log, which a cold start waits for.
- **Test.** `test_old_contents_below_the_mount_points_do_not_serve`.
- **Cost.** One request to the archive for each new coordinator. If `mounts` exists but its read fails, a cold start waits as for an outage of the archive (`unreadable-mounts-stop-a-cold-start`, from a tester (a model)).
- **Tried and dropped.** To fail the comparison counts as an outage, so the coordinator could serve until it stopped, 0.1 s later.
  To ask only when no mount is known missed old contents on a file system such as `/var` (`old-folders-on-var-still-serve`, from a tester (a model)).
- **What is left.** If the archive is out too, this is the case in which every disk is put back.
