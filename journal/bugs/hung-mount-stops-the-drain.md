# One node's hung mount stopped the drain and cold reads

**Found by** a tester (a model): `hung-mount-stops-the-drain` and `hung-mount-stops-cold-reads`.

**How it showed.** With one of six mounts stuck, nothing more was persisted, reads of that node's segments exited 6, and status named no problem.

**Cause.** Only readers without a cluster made their calls on a thread that could be left behind. A node's calls never ended, and nor did the probe that should have found its fault.

**Fix.** Every call to a directory runs on a `CallThread`, and the readers' wrapper is gone. The patience counts for each system call, so a slow file system is waited for. Writes get at least 20 s, and a sync 8 s for each MiB.
A thread that has been left behind ends its step as soon as its call returns. `ArchiveWatch` needed no change.

**Test.** `CallsEndThoughTheFileSystemHangsAndDoNothingLater` in tests/unit/archive/directory_test.cpp, and `test_reads_and_drains_go_around_a_node_with_a_bad_mount`.

**Rejected.** Threads for the probes alone: the tasks would still hold their memory and their places. Lending the caller's buffers to the thread: they belong to budgets, which it may outlive.

**Cost.** A thread for each operation, and a copy of each byte to or from a directory. Neither was timed.

**Not covered.** With 512 threads stuck, a process tries no more until one returns, so a node needs a restart after a lazy unmount. A process that can start no thread makes its calls itself.
