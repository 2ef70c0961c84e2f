# Nodes that all start on a wholly full file system stay down (open)

- **Found by** a tester (a model). It is what [an earlier fix](full-file-system-stops-the-catalog.md) left.
- **How it shows.** Another program fills the file system while all nodes are down. They start, but none serves, though all their shards are persisted. `status` names the full disk. They serve within seconds once room is freed, and nothing is lost.
- **Cause.** A node that starts learns from the catalog which shards it may evict, and the catalog needs room to start.
- **Not tried.** A file of reserve beside the catalog, which a node gives up when it finds the disk full. To evict without the catalog could drop the only copy of a version.
- **Test.** The script, in tests/known_bugs.
