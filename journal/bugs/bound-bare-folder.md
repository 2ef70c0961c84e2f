# A bare folder behind a bind mount passed for a wiped one

- **Found by** a tester (a model): `bound-bare-folder-loses-a-version`, `stray-mount-strands-the-folders`.
- **How it showed.** As in [the plain case](three-late-folders.md), but the nodes saw their folders as bind mounts, as with a container's volume or systemd's `StateDirectory`.
- **Cause.** Only the mount point was compared, and a bind mount keeps that whatever lies behind it.
- **Fix.** The mount's source is remembered too, for folders and for `disks`. It is bare if the source has gained names in front, or has come to resemble the mount point.
- **Test.** `test_a_bare_folder_is_known_behind_a_bind_mount`. No container runtime or systemd was run.
- **Cost.** One more field in `mounts` and in `node-name`. A bind mount or a subvolume in the place of a whole disk counts as bare, and takes another path.
- **What is left.** `stray-mount-strands-the-folders`: a node that has once started on an empty disk over its folder waits for that disk, though the folder is whole. The same history is that of a move to a new disk
  which is then mounted late, where to serve would lose versions. So it still waits, and its message names the way on that keeps the shards: to rename the folder.
