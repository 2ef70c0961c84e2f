# Folders that are mounted late hide the shards that were written before

- **Found by:** a tester (a model), as `three-late-folders-lose-a-version`.
- **How it showed:** Three of eight nodes started on bare mount points. A version was acknowledged, the mounts came, and it had lost more shards than its parity covers.
- **Cause:** A node on a bare mount point passes for a wiped one, and takes shards. When it is mounted over, it starts again on the real folder.
- **Fix:** None has been tried. The cluster could remember each node's mount point, or the node could carry its unpersisted shards over.
- **Test:** The script, in tests/known_bugs.
