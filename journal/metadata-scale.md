# Metadata at scale

All figures are from `scale_bench` on a 32-core EPYC virtual machine whose load average stood between 50 and 300, so CPU times
and counts are firmer than wall times. The designs that lost are the parents of 352a33b, f82d188 and 577af1e.

## Keys at the homes

Homes kept their writers' sorted keys in memory, 66 to 75 bytes each, outside any budget. Each range also held two pages of 1 MiB
from every home, which is 2 GB on a node in a cluster of 512, and every range's order named every writer.

| Option | For and against |
|---|---|
| Writers store their keys as segments | No home is needed, but they take parity, room and a way to be freed before the commit. Not built |
| Compress only | A fifth of the memory, and still no bound |
| **Compress, and spill beyond a budget** | Keys are soft state, so the file needs no sync, no name and no recovery |

Smaller pages alone would not do: each fetch had to find its place in every writer's list again, which now means unpacking a chunk of
each. So a home first merges its writers into one list, and ranges name that list.

| 20 million keys, 6 nodes | Growth of a node's memory | CPU s |
|---|---|---|
| In memory | 288 MiB | 31.9 |
| Compressed, merged first, spilled | 76 and 99 MiB | 35.1 and 35.6 |

## Where the time went

The guess was the merge. A profile of a node put 54% in the kernel: every leaf was a segment, and so three synced puts. With 16 leaves
in a segment, the rate went from 0.57 to 0.77 million keys a CPU second (the second on 4 nodes), and leaves get ordinary parity
instead of three copies. A reader still fetches only the one frame.

## Bytes for a key

With keys dealt to 8,000 ranks at random, no two entries in a page share a segment.

| Entry | Scattered | Neighbours on one rank |
|---|---|---|
| Nested structs, with their lengths between the random fields | 29.7 | 7.2 |
| **Common fields first, then the random ones in fixed widths** | 20.5 | 6.5 |

Naming segments by number would be smaller still, but the segment table's pages would take a cold lookup past four. It was not built.

## Ten thousand versions

The suspect was the heartbeat, which lists every version that a node holds. The larger cost was the start: nothing evicts small
versions, and 10,000 files had to be read. Bounding their number cures both.

| Small versions kept | Until a node listens |
|---|---|
| All 10,000 | 1.39 s |
| 256 | 0.063 s |
| **32** | 0.036 s, at a busier time |
| A cluster with 10 versions | 0.023 s, and 0.033 s at that time |

A failover took 0.88 s against 0.60 s, and the difference was the reading of 10,003 keys through etcd's JSON gateway. A copy kept warm
on other nodes would need its own proof of freshness. Bundling 64 settled records under one key needs none, and leaves 175 keys. The
simulator draws bundles of 1 and 3 too, so that its short runs meet them. Loading is still linear in the versions.

## The protocol

| While writing | 8,000 writers, 64 nodes | 25,000 writers, 128 nodes |
|---|---|---|
| Coordinator, before | 61,000 messages a second, 29 to 32% of a core | 150,000, 95 to 119% |
| Coordinator, after | 1,500 to 3,400, 2% | 2,800 to 3,000, 2 to 13% |
| Bytes for a writer, before | 10 kB/s | 19 to 20 kB/s |
| Bytes for a writer, after | 2.0 kB/s | 2.0 to 2.3 kB/s |

- Each heartbeat carries new progress, so homes passed on every one, and batching saved almost nothing. Now progress that needs no
  answer waits at the home. The delay first came from the rank's own deadline, but rank 0's is the one that counts, so the verdict says.
- Any change of a node's fill sent all placement groups to every writer, four times a second: writers times nodes. The map's stamp
  now has a digest of the groups, which also outlives a failover, and fills go out less often in a larger cluster.
- Three scans were found by reading, not by measuring: all parties for each node's new session, all ranks on each tick once the
  deadline's length had passed, and all waiting ranks on each step.

That left the coordinator's one thread, which spent 15 to 27 µs on each of 100,000 ranks at a begin, a failover or a finish; see [real counts](real-counts.md).
