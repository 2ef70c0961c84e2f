# Another user's mapping was saved in two states

- **Found by:** reading the code.
- **How it showed:** Two ranks that read at different times committed two steps of one file.
- **Cause:** Ranks agreed only on files whose mapping they saw in `/proc`, or whose lease showed a writer. For another user's file the kernel gives neither.
- **Fix:** On a local file system they also agree on every file of another user, and on every file that is open for writing while no visible process has it so.
- **Test:** `test_exact_input.py::test_ranks_agree_on_another_user_s_mapped_file`. The second case, outside a container, has no test of its own.
- **Cost:** There, each rank opens every file once more, and reads all of another user's files twice.

A [later fix](unseen-mapping-on-a-network-folder.md) has replaced this one.

## What stays open

**Writes that another NFS client has not flushed** (`save-misses-unflushed-writes`) cannot be seen. Take two histories: in one, a program has a file open and writes nothing; in the other, it has written into its own host's cache.
Its host has sent the same messages in both, so the server and every other client get the same answers to any call. A `save` that succeeds in the first does in the second. With NFSv3 the server does not even know of the open file.
