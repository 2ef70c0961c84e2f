# Open: `save` misses what another host has not flushed

- **Found by:** a tester (a model). Its script was once deleted, when the bug was called a limit, and is back.
- **How it shows:** A program on another client of a network file system has written to a file that it keeps open. `save` exits 0 with the old bytes.
- **Cause:** The new bytes are only in that client's memory.
- **Tried:** The test machine has no NFS. Two mounts of libfuse's `passthrough_ll` on one folder stood in for two clients, the writer's with the kernel's write-back cache.
  From the other, sizes and times, `fsync`, dropping the cache, `flock`, a read lock, a read lease and the bytes were all the same before and after the write. Only the writer's `close` brought it over.
  So [nothing that `save` can ask](another-users-mapping.md#what-stays-open) tells the two cases apart.
- **Rejected:** To refuse files that a process of the same host has open would pass the script, whose stand-in is local, and fix nothing: one host has one cache.
  To demand an NFSv4 delegation would refuse every save where the server grants none, as on NFSv3.
