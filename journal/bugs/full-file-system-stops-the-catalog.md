# A full file system stopped the cluster, which had shards to evict

- **Found by:** a tester (a model), as N7 (`full-disk-stops-the-catalog`).
- **How it showed:** Another program filled the nodes' file system, and no node served until room was freed by hand.
- **Cause:** Only a shard's write evicted, and none could come without the catalog.
- **Fix:** Each disk's watcher evicts until a 32nd of the capacity, at most 8 MiB, is free.
- **Test:** `EvictsWithoutAWriteWhenAnotherProgramFillsTheFileSystem` in `tests/unit/store/room_test.cpp`.
- **Cost:** A program that goes on filling the file system gets all the room of persisted shards.
