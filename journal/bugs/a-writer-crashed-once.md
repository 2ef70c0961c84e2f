# A writer crashed once

At 4cc3b38, on 64 real nodes and 32 hosts of 2 cores, one of 8,000 writers of `cairn bench` died of SIGSEGV. That was 10 s into the job's first version, which was aborted, as it should be.
No other job on real machines has shown it. **A crash that fits has since been staged and fixed.** There is no core file, so nothing proves that it was the same one.

| Tried first, on one machine with TLS | Result |
|---|---|
| 92 first versions of 250 ranks on three cores | No crash |
| 40 of 64 or 200 ranks on two cores, some under ASan, while pairs of nodes were paused for 1 to 6 s | No crash |
| Reading the early receipt, the home's moves, the placing of segments, the host's turns and the lookups of names | Nothing found |

Those runs had at most 20 nodes, and addresses in place of names.

## The cause that fits

A tester (a model) read the same code beside the C library's. Each lookup of a name had a thread, which was started and then detached.
glibc's `pthread_detach` marks the thread as detached, and in its next step reads the thread's descriptor again. That lies on the thread's stack, which a thread with the mark frees as it ends.
glibc keeps only a few freed stacks, and unmaps the oldest. So if the network thread loses its core between those two instructions, and that lookup and a few more end meanwhile, it reads unmapped memory.
oneTBB's issues 334 and 1758 show crashes at the same line.

It takes names, many lookups at once, as for the shards of a first segment, and a crowded core. The window is two instructions wide, and no sanitizer sees into glibc.

To stage it, `cairn status` ran under gdb in non-stop mode, with 16 nodes by name and glibc 2.36. A preloaded `getaddrinfo` took 1.5 s for the first six names and 0.3 s after that. The network thread
was held for 3 s after the `lock cmpxchg` of its seventh `pthread_detach`. At 62a913c it died of SIGSEGV there, under `NameLookups::ask`. With the cure, the same script ends normally.

| Cure | Verdict |
|---|---|
| Join the threads | A lookup or a read of a dead file system may never end |
| Create them detached | `std::jthread` cannot, so threads would start in two ways |
| The thread does not end until `detach` has returned | Chosen, as `start_detached`. `detach_test.cpp` checks it |

The reads of a directory archive, the spool, the log's queue and the object service detached their threads too, and now use it.

The next run on many machines should still keep core files, and the program with its symbols.

No script can show the crash: the one known cause is gone, and it never came without a debugger on one machine.
