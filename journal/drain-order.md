# The oldest version first

## The problem

With a buffer of two versions and an archive that falls behind, [the third and fourth stalled](lab-run.md#still-missed) for
45 and 40 s. A version's bytes need 32.3 s, so about 19.5 and 32.3 are possible. In another run a first version was persisted
after 58 s.

`bench/backlog.sh` models those hosts on one machine: 16 nodes in network namespaces with links of 25 MB/s, 32 ranks, 1.29 GB
that do not compress, and an archive of 40 MB/s. Its unhindered stall is 3.9 to 4.1 s, as on the hosts. It showed both faults, also with
the rule that [waits for room on the link](advice.md#what-the-forecast-found-in-the-drain). By the times, that rule leaves the tail of a version with
uneven portions unprotected: once the rate dips, the next version starts dozens of uploads against the last few.

## What we tried

A version every 10 s. Runs of different designs went side by side on a shared 32-core machine, with their folders in memory.

| Design | Third and fourth stall, s, for each run | First version persisted after, s |
|---|---|---|
| Portions by hash; the next starts at three quarters | 48.4, 37.6; 21.4, 56.4; 48.1, 30.1 | 35 to 63 |
| The same, when the link has room (78d39d1) | 20.8, 32.2; 40.9, 43.1; 40.2, 16.2; 31.1, 21.6; 42.2, 14.1; 47.0, 29.7; 40.3, 42.7 | 35 to 61 |
| Shares of equal bytes | 19.6, 37.0; 19.7, 36.0; 19.6, 36.6 | 33.4 to 33.6 |
| And the next starts early, by the time that the first byte took | 19.2, 36.8; 20.0, 36.5; 20.3, 36.2 | 33.1 to 34.1 |
| By the time that the last node's first byte took | 22.6, 34.5; 24.7, 35.6; 24.1, 35.6 | 36.6 to 38.7 |
| And a node uploads it only after its own older packs | 20.8, 33.6; 23.9, 34.2; 19.5, 34.3; 21.4, 34.8 | 33.5 to 37.8 |
| **Equal shares; the next gathers early, and the coordinator releases its uploads** | 25.9, 33.6; 22.0, 33.8; 19.4, 32.3; 19.6, 32.2; 19.9, 31.7 | 33.4 to 37.4 |

The chosen design's two slower runs met a load of 70, which also took their unhindered stalls to 4.9 to 6.2 s. Six earlier runs of
four of these designs met a load of over 300. Their nodes lost touch or their catalogs lost their quorum, and they are left out.

With a version every 36 s and room for all, where the drain should keep up:

| Design | Persisted after, s, for each run |
|---|---|
| 78d39d1 | 33.4, 33.5, 33.0; 61.9, 35.2, 33.4; 33.6, 56.2, 33.9; 59.6, 61.4, 34.8 |
| The chosen one | 33.6, 33.4, 32.9; 33.1, 33.0, 33.5; 33.3, 33.8, 33.3 |

On 16 real machines, at 6692568, the third and fourth stall were 19.9 and 32.3 s, as in the model. With 36 s between versions the lags were 34.5, 33.6 and 36.7 s.

## Wrong guesses

- **That equal shares would be the whole fix.** They end together, so the next version starts on an empty link. At that moment the
  waiting checkpoint gets its room and leaves the gathering a sixteenth of each link. The archive idled for 4 s of every 36.
- **That the time to the first byte tells how early to start.** The first byte is of a tiny pack.
- **That an early start costs the older version no more than the overlap.** The archive shares its link among uploads, not versions,
  and the older has few left. Order within a node is not enough either, as nodes finish seconds apart.

## Again, with many nodes for one archive

On 64 real nodes, a first version whose bytes needed 23 s was persisted after 47. `bench/loop.py` shows the same on one machine, with an archive of 60 MB/s, 100 ms away,
and a version every 0.6 of the time that its bytes need. Each cell is one run on a loaded machine: the first version's time over that need, and the share of the archive's rate.

| | 16 nodes, packs of 10 MB | 32 nodes, packs of 2.4 MB |
|---|---|---|
| The rule above | 1.84; 0.985 | 1.94; 0.979 |
| Release when all is sent, or after 8 s of a low rate | 1.09; 0.966 | 1.43; 0.963 |
| **And three quarters of the shares are done** | 1.10; 0.975 | 1.59 and 1.35; 0.973 |
| The old rule, and a stand-in whose sockets hold 256 KiB | 1.07; 0.982 | 1.20; 0.971 |
| **The new rule and that stand-in** | 1.07; 0.979 | 1.17; 0.972 |

The log's entry takes 0.9 s, which is 0.04 and 0.09 of those.

The stand-in caps its rate where it reads its sockets, and the kernel took 1.4 MB of each upload ahead of that: up to 280 MB, or half a version. Uploads that
begin together also end together, and while those buffers emptied, the nodes sent nothing. Half a second of that released the next version. A node with a fifth pack for its four
streams then sent it beside 60 uploads of the newer version, which took a whole round.

So both were at fault. A link does not buffer so much, and the stand-in no longer does. But a server with slow disks would, and there the new rule helps, though not fully when half a version
fits in its buffers.

Reading the rule showed one more fault, which only a real size can meet. An eighth of a drain of 600 s is 75 s, but nodes end a hold after 30. The next version now starts at most 10 s ahead.

Twenty checkpoints of 1.25 GB every 14 s on 16 nodes, with readers, retention and 125 MB/s, then drained at 0.98 of the rate. Each was persisted after 11.1 to 11.5 s, and none stalled for over 0.6.

## Left as it is

A share that fails, as when its node dies, releases the next version and then competes with it. It also goes whole to one node,
which then has two. Shares are equal even if nodes' links are not.

## The rules in full, as of 0.5.0

A segment table of up to 32,768 entries is read whole by every node that works on it. A longer one is cut into *stretches* of whole packs, up to 32
for each node, and a task of a drain, repair, check or sweep reads only its own (`task_scheduler`). A node has two at a time, and gets another as one ends.

The coordinator gives each node a numbered share of a version. Every node deals the segment table's packs by the same rule
into shares of nearly equal bytes (`drain_share`), so a share is the same wherever it is tried again. A node asks for a pack's
data shards in order, checks every frame and sends the bytes on as they come, so an upload holds 2 MiB (`pack_reader`). Where a shard is missing or
damaged, it reads the rest of that segment whole. It runs from 4 to 64 uploads: one for each MiB that has surely arrived in the last half second, or in two of the
archive's delays, up to a second (`transfer_window`). A proxy may hold 8 MiB of each, so those count only at its end. A run's older packs start first. When all shares are done, one node looks for every pack in its own archive, and
writes the version's record into the log. Only then is it persisted. Versions of up to 4 MiB drain beside large ones, but a run's versions
are persisted in ID order, unless one cannot be read (`overtaking`).

Runs [drain side by side](../docs/admin/sharing.md#a-fair-drain) (`drain_pauses`). A large version starts when seven eighths of the one before it in its run are sent, or three quarters of its shares are done, but at most 10 s before its end. It is *held*:
its nodes find their packs, and upload only when the older version is all sent, has a failed share, or has had under half
of the usual rate for 8 s. The coordinator sees that from the bytes that the nodes report. A node ends a hold by itself after 30 s.
