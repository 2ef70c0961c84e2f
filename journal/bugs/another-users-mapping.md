# Another user's mapping was saved in two states

- **Found by:** reading the code.
- **How it showed:** Two ranks that read at different times committed two steps of one file.
- **Cause:** Ranks agreed only on files whose mapping they saw in `/proc`, or whose lease showed a writer. For another user's file the kernel gives neither.
- **Fix:** On a local file system they also agree on every file of another user, and on every file that is open for writing while no visible process has it so.
- **Test:** `test_exact_input.py::test_ranks_agree_on_another_user_s_mapped_file`. The second case, outside a container, has no test of its own.
- **Cost:** There, each rank opens every file once more, and reads all of another user's files twice.

## What stays open

**A hidden mapping on a network file system** (`unseen-mapping-on-a-network-folder`). No lease is granted there, so the same rule would have every rank read every file.
The exact cure is a barrier between all ranks' first and second readings. The only one that a writer can see is that all ranks have begun, so the first reading would come before the begin.
There it shows no progress, and a rank on a slow server would pass the others' deadline. So it needs a new message in the commit protocol. This was reasoned, and not built.

**A file that is closed between two scans** (`close-aborts-a-save-in-a-container`) needs that barrier too. The later rank sees the same stamps and lease whether or not the file was changed through a mapping
before the close. It can only be right by reading every file, or by aborting. Letting the earlier rank check again after the others have finished deadlocks when two ranks do so.

**Writes that another NFS client has not flushed** (`save-misses-unflushed-writes`) cannot be seen. Take two histories: in one, a program has a file open and writes nothing; in the other, it has written into its own host's cache.
Its host has sent the same messages in both, so the server and every other client get the same answers to any call. A `save` that succeeds in the first does in the second. With NFSv3 the server does not even know of the open file.
