# The baseline

`baseline` is commit 23e1782eaf02bd864f85089a1e817825fcd07fd8: the first that ran the main job, the demo and the p4est
restart. It has the codec already, and no scheduling of links.

16 nodes on separate machines with links capped at 25 MB/s, 32 ranks, so a limit of 5.0 s:

    cairn bench --ranks 32 --bytes 2GB --data rayleigh-taylor --read-rate 20 --versions 2 --no-archive --no-read-back

| Run | Stalls, s | Commit, s | Restart from the buffer, s | Cell read p99, ms | Wrong bytes |
|---|---|---|---|---|---|
| 1 | 14.1, 13.0 | | Refused: the writers' claim outlived them in the congestion | | |
| 2 | 13.1, 20.3 | 0.06, 0.42 | 5.6 | 591 | 0 |
| 3 | 12.8, 15.7 | 0.05, 0.28 | 12.0 | 1,056 | 0 |

On one idle machine with 16 nodes and 32 ranks, 1 GiB of random bytes stalled for 0.62, 0.69 and 0.87 s.

It is a yardstick, not a release. The simulator, the model and the fault harness found bugs in it afterwards, four of
which could lose an acknowledged record, and its index entries and wire protocol differ from today's.
