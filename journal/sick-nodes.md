# Four faults that held up a checkpoint

This closes what [three deaths](three-deaths.md), [their test](three-deaths-tested.md) and [a trace of writes](idle-in-a-write.md) had left open.
All figures are from one machine of 32 cores at a load of 100 to 400, with capped links. "Before" is f02645ef.

## Three of 12 disks hang

`bench/sick_node.py --steps stall --faults hung-disk --sick 3 --at 0 --ranks 32 --megabytes 200 --cure-after 25` takes 3.0 s when healthy, and nine nodes need about 4.
The version fills a third of the buffer. So the room of two of the three was *needed*, and their shards took no detours. A stripe leaves out only one, and writers waited for the other.

| Change, each with those above it | Stall, s |
|---|---|
| None | 11.1 in one run. Earlier runs had mostly waited for the cure |
| A slow node whose disk has stood still for a second is not needed, if stripes already leave out another | 6.8 to 9.4 in 26 runs; **22.9 and 23.9** in two |
| Any slow verdict counts for that, not only the disk's. A slow node is no hope as a spare, or as the home of a guest | **3.5 to 4.2** in six |

The 7 s were a stripe's last shard, which waited a second and as long as the stripe had taken so far, because a hung spare still passed for sound.
The two long runs left no log. They fit that doubling after a wait of 11 s, which a verdict on the link alone would cause. That is a guess.

| Other option | Against it |
|---|---|
| Set all hung nodes aside, and not only one | It takes 10 s, and three that count as down abort a version whose shards they have synced |
| Need a second slow node only if the foreseen size would not fit | A version that outgrows the last would be aborted for our own placement |
| A disk that stands still for a second is slow, with no trial | One stall of a shared disk would mark a third of the nodes |

Three links that crawl from the start took 4.3, 6.1 and 8.3 s. They do move bytes, so needed ones are still awaited.

**The verdicts stay.** With none before the 10 s of a hung disk, the same run took 14.5 s. `shard_race` stays too: it serves reads, and detours only writes.

## Three die and a fourth pauses, with three parity shards

Five ranks wrote 9 MiB each to 12 nodes. Three were killed, and a fourth was stopped for 1.1 to 2.5 s within 0.2 s of the commit's start. **Three of 12 trials were aborted after 72 s.**
The margin needs a shard on each of the nine. The pause made the first repair fall short, so the dead nodes' slots were lent as second slots. A trace showed stripes with all ten shards on eight nodes.

| Cause | Rule |
|---|---|
| A second slot counted as a second shard, even if its node had none. Its guest was never sent home, and the node could not be a spare | It counts so only if that node has a shard |
| A shard beside another was in place, and never moved | It goes to a spare while the margin is short |
| A shard took a spare, though its own slot's node could take no other. Only the generated cases showed this | Own slots on nodes with no shard come before spares |

With the first two, 24 of 24 committed, in at most 4.6 s. With all, a tester (a model) ran 14 more, killed two further nodes after each, and read every byte.
The next survey finds a moved shard in its own slot first, so that move is repeated while the nodes are down. Stripes under 16 KiB a shard have no spares, and [their case](dying-nodes.md#shards-that-are-gone) stays open.

The first test of room with three parity shards found that nine nodes, one of them down, filled to 1.047 of their share where 1.045 is allowed. Such stripes keep their spare, and so go around a needed node until the buffer is tight.
Counting that spare in a node's cost only moved the miss to seven nodes. The buffer is now tight once a node that is down would waste too much.

## A coordinator on a slow link

Shards fill its link's queue, and heartbeats are lost with them. So are the acknowledgements, which voids any patience for lag.
The coordinator now takes the median of the other nodes' worst lateness in 5 s, beyond their lag, as its own link's delay. That earns eight times as much, like a lag. One paused node teaches it nothing, which was the objection to [learned patience](busy-is-not-dead.md#options).

| `bench/shifting_nodes.py --slow-coordinator --versions 3`, with `--speed` 0.1 and 0.15 and seeds 1 to 3, side by side | Before | After |
|---|---|---|
| Nodes called down, in six jobs | 13 | 2 |
| The median of 18 stalls, s | 9.0 | 9.2 |
| The worst three | 15.8, 15.1, 13.6 | 12.7, 12.1, 11.4 |
| The longest commit | 8.5 | 4.4 |

**The usual stall did not improve:** reports still wait in that queue. In half of the jobs or more, with either build, another coordinator was elected.
Keeping shards off that link was not built. A rank's stripes are placed before any delay shows, and a window's floor of 640 KiB is over a second of such a link.

### What a wrong verdict costs

With `--slower 0 --pause 2`, nodes stop for 2 s in the third version, and are called down. One job each:

| Nodes | Stall, s | Its commit | Bytes received over the data's, in three versions |
|---|---|---|---|
| None | 5.82 | 0.21 | 1.26 |
| `--kill 1` | 5.95 | 0.20 | 1.25 |
| `--kill 2`; and with `--kill-after 3.5` | 7.12; 6.94 | 0.59; 0.67 | 1.30; 1.30 |

So one is nearly free here, and nothing was changed for it. That suggests that the 30 s on 250 hosts were the weak host's own ranks, which this trial does not starve. It was not traced.

## Two of a job's first five hosts die

[Four of five](job-buffer.md#a-first-host-that-dies-at-the-start) had to answer, since an election among fresh members allows for one that has forgotten.

| Option | Verdict |
|---|---|
| A job's fresh seat counts as steady | A node that is started by hand on an emptied folder could then lose a write |
| **Any three first seats elect, if the archive's log lacks this job** | Chosen. Such a catalog has never served. They first wait 3 s, so that seats which are only late keep their places |

A tester (a model) ran 16 jobs in which two were killed, stopped or late, with no find. Three deaths still end the job. So may two that fall between the first election and a third member's first write.
