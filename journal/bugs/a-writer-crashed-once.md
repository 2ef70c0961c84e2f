# A writer crashed once

**Open.** At 4cc3b38, on 64 real nodes and 32 hosts of 2 cores, one of 8,000 writers of `cairn bench` died of SIGSEGV. That was 10 s into the job's first version, which was aborted, as it should be.
There is no core file. No other job on real machines has shown it.

| Tried on one machine, with TLS | Result |
|---|---|
| 92 first versions of 250 ranks on three cores | No crash |
| 40 of 64 or 200 ranks on two cores, some under ASan, while pairs of nodes were paused for 1 to 6 s | No crash |
| Reading the early receipt, the home's moves, the placing of segments, the host's turns and the lookups of names | Nothing found |

Those runs had at most 20 nodes, and addresses in place of names. The next run on many machines should keep core files, and the program with its symbols.
