# What a rank costs beside its bytes

On 64 real nodes, the same 64 GB stalled 8,000 ranks for 9 to 13 s and 1,000 ranks for 5 to 7.5. They restarted in 17 s and in 6.7.
Each of the 8,000 seemed to pay 27 ms of CPU a version for nothing. Their hosts had 2 cores for 64 ranks.

The figures here are from one Zen 5 virtual machine at a load of 20 to 170, with TLS and disks in memory. Unless a row says otherwise, 64 ranks of 8 MB of mesh
shared 2 cores, and wrote to 16 nodes through a loopback capped at 100 MB/s, so that a version takes about as long as on the real machines.

## The roofline

The bytes need 3.8 to 4.0 s of that link, by how well they compress, and 8 to 10 ms of a rank's CPU: that is what a version costs with no cap.
With the cap it cost 22 to 27 ms. So **the fixed cost is the cost of waiting.** No function stood out in a profile, as it is all cold caches:
a wake-up costs about 45 µs however little it does. A segment needs 32, for each shard's `go` and reply. A rank also had 45 a second for three timers and its heartbeats, and
about six pulses on each of 16 connections.

We first took that CPU for the cause of the stall. It is mostly its effect: on the real hosts, all of a version's CPU comes to 1.3 s of the 9. Three things can lengthen a stall.

- Ranks that share a core all finish their one segment at the same moment, and until then the links are idle.
- Nodes pay for each small packet, and the real ones pass them through tunnels on their own two cores.
- A new socket takes in 128 KiB, and then waits for its process. In a capture, a crowded reader had to get a core three times for one shard. A node takes 200 ms of that for a lapse.

Which of these mattered most on the real machines is not known.

## Changes

| Change | Before | After |
|---|---|---|
| A client's timers share one grid; a home is not watched while it owes nothing; a large job beats up to 1 s apart. A waiting rank, of 500 on 4 nodes | 1.18 ms and 28 wake-ups a second | 0.32 and 6 |
| A longer first pause, no pulse after `got`, no short packet after each batch of records, fewer bare acknowledgements, and sockets that start with 1 MiB. Packets at a node, thousands, with those beats: first version, second, restart. 640 ranks on 10 hosts, 4 nodes | 50, 29, 28 | 37, 21, 20 |
| Both rows and turns: CPU of a later version with `--effort fast`, ms | 24, 22 | 16, 15 |
| Turns by themselves: the first stall, s | 4.71, 4.67, 4.61 | 4.31, 4.32, 4.27 |
| A later stall, while crowded ranks still compressed hard; and with the fast codec | 4.12; 4.12, 4.17 | 3.84; 4.07, 4.08 |
| The restart, s | 3.71, 3.85, 3.80 | 3.49, 3.73, 3.81 |
| All of these, for the 640 ranks on five cores: two stalls and the restart, s. The links need 3.4, 3.4 and 1.7. With the turn taken by the packer, at a load of 170 | 6.4, 3.6; 4.7 | 6.4, 3.8; 3.6 |
| With the turn taken by the put, as now, at a load of 50. This build also had the shorter commit | 6.4, 3.6; 3.4 | 4.2, 3.6; 2.8 |
| A large job's first segments keep their slots: CPU of versions 2 to 4 of 4 KiB, ms. 256 ranks, 8 nodes | 2.6, 2.0, 1.6 | 1.4, 1.2, 1.2 |

The parts of the first two rows were not timed apart. Nor was a client's map, which is now updated in place: each change of a node's fill had copied
all placement groups, which is 4,096 allocations at 256 nodes.

The slower beat has a price. A large job's rank finds that its home is silent after up to 1.6 s, and not 0.8.
Beside frozen clients (`bench/fairness.cpp`), six times lay from 0.91 to 1.06 s before, and from 0.91 to 1.16 after.

## How to start ranks in turn

| Option | Verdict |
|---|---|
| An agent for each host, which owns the connections | Not built. It alone would remove the handshakes, and cut a node's connections from 2,000 to 125. But it copies each byte or shares memory across processes, and its death or pause is a new way to fail for 64 ranks at once |
| A smaller first segment | Twice the shards and their messages, in every job |
| A different `nice` for each rank's packer | Needs no contact between ranks, but cannot be undone, and starves the packer beside any busy program |
| Longer time slices for the packer | Only recent kernels have them, and every wake-up of a network thread would end one |
| A file lock, or a System V semaphore | The first has no timeout, for a paused holder. The second outlives the job |
| **Names of abstract sockets** | The kernel frees one when its holder dies, a waiter can poll it, and nothing is left behind |

Only the last was built. A turn decides only when a rank starts, so no version depends on it. Its name has the version and the set of cores, so jobs do not wait for each other,
and ranks with a core each never wait. Two writers for each core have a turn, from a put until their first segment is sealed, and eight readers of a restart.

A program may call MPI between its puts, and the holder would then wait for a rank that waits for the turn. So a turn ends when the packer has been idle for 20 ms.
The process's own clock would not show that, as MPI spins.

A tester (a model) found two faults. A forked child kept its parent's turn for as long as it lived; it now closes its copy, as it does the spool's files.
And holders that never ended cost a restart 2 s for each read; a reader that has once waited in vain now takes no more turns. MPI barriers between puts did no harm.

## What did not help, and what is left

- **A first version** costs 30 to 50 ms. About 23 are the kernel clearing fresh pages, which this virtual machine must first get from its host, and 13 are OpenSSL's start and 18 handshakes.
  Letting a rank's copies run only 2 MiB ahead of its packer, in place of 8, changed nothing: 42, 48, 46 ms against 40, 42, 44.
- Starting TLS in `connect` would take 5 ms out of the benchmark's first version, and out of no job's time.
- **A version of 4 KiB** costs 1.2 ms, of which nearly half is in the kernel. It starts a thread, and passes between three. No function has more than 6%.
- Asio arms a socket anew after each read, which costs two system calls.

## On real machines

**The questions, written before the run.** One machine cannot hold 8,000 processes and 64 nodes without its cores becoming the limit, so it has left these open:

1. Do these changes, and the shorter commit, bring 8,000 ranks to the floor? If not, is it the nodes' CPU, the writers' or the network?
2. What do two dead nodes cost there now, and are healthy nodes ever taken for slow?
3. Can the stand-in for the archive take a tenth of the floor's rate if its disk is out of the way, and does the drain then keep up?

The goals are stated for 64 nodes and 125 hosts of 2 cores, and a smaller cluster would change both the connections of a node and the ranks of a host.

**The run** took 19 minutes, with TLS, and read no wrong byte. The machines' traffic passes through tunnels on their own cores, and some lost half of their CPU time to their hosts.
The floor stalled for 9.1, 6.7 and 8.4 s, and restarted in 6.4, 6.4 and 7.0, with 67 GB. The three columns ran in this order.

| 64 GB of mesh, 8,000 ranks, 8 readers; seconds | 2543e36 | 16605ac, before these changes | 2543e36 again |
|---|---|---|---|
| Stalls | 13.4, 10.9, 11.1, 10.2 | 18.3, 12.1, 15.7 | 12.8, 9.6 |
| The commits in them | 0.53, 0.58, 0.46, 0.30 | 0.83, 0.62, 0.82 | 0.41, 0.31 |
| A rank's CPU, ms | 75, 25, 29, 25 | 109, 52, 60 | 76, 25 |
| Restart | 24.8 | 26.6 | 25.3 |
| A cell during a checkpoint, p99 | 0.31 | 0.36 | 0.47 |
| 4 KiB a rank: stalls | 3.1, then 0.79 to 1.12 | 3.5, then 1.33 to 1.48 | |
| Their CPU a rank, ms | 16, then 1.9 | 22, then 6.2 to 7.7 | |

1,000 ranks stalled for 9.9, 7.8 and 10.3 s, and restarted in 13.1. So a rank's CPU is halved and the stall a quarter shorter, but it is still 1.2 to 1.4 of the floor.

Every machine's traffic and idle time, each second, show where the rest goes:

- **A checkpoint ends with a tail of slow nodes.** For five seconds most nodes' cores were full, and they took 7 to 14 GB/s. Seven or fewer then worked for 3.5 s more, alone. They are
  about half as fast as the others, which is too little to be called slow, and each gets an equal share. Shares by speed would end that tail.
- **A restart read nothing for its first 5 s.** Only the coordinator was busy. It copied the whole map, with all placement groups, into its answer to each new process.
  The benchmark of the meeting had hidden that, as its ranks shared one map. The node that passes a request on now adds the map.
  With 48 nodes on one busy machine, the mended benchmark went from 4.3 to 2.0 s, and the coordinator's node from 3.1 to 1.9 s of CPU (one run each). That has not run on real machines.
- **A restart sent 93 GB for 43 stored.** Two verdicts of a slow link fell in those minutes, and the readers' hosts had no idle time. Reading around a node costs 14 times its bytes,
  so that is the likely cause. It was not traced, and [proved mostly wrong](restart-at-scale.md). The last 10 s were again a few slow nodes.

**Two nodes were killed** a second into versions 2 and 3. The four stalls were 15.0, 12.2, 14.0 and 16.1 s, and their commits 0.3, 1.3, 2.2 and 1.8. With 0.4.0 the second death, of
the coordinator, had cost 36.6 s. Six versions still awaited repair 18 s after the last commit. Without any fault, nodes gave two short verdicts of a slow link in the first column's jobs.

**The loop could not be shown.** With its objects in memory and a cap of 800 MB/s, the stand-in's machine took in only 110 to 210 MB/s, and lost 40% of its CPU time to its host.
No machine moved over 340 MB/s in any job, and its disk wrote 350. So one machine cannot stand in for the archive here, and the earlier 200 to 250 MB/s were most likely its limit too.
Whether the stand-in's smaller socket buffers cost some of that rate is not known. The run met its time limit in its ninth version.

## On real machines again

**The questions, written before the run.** Since then came [shares by speed](shares.md), the [early index](early-index.md) and [one reader for a crowded host](restart-at-scale.md). They were tried on at most 32 real nodes.

1. Do they hold with 64 nodes and 8,000 ranks, for which the goals are stated? The meeting and the commit grow with the ranks, and the tail with the count of nodes.
2. With the archive on twelve machines (`bench/archive_router.py`), does the lab's loop run at 95% of its rate?
3. What do two dead nodes cost now, and how soon is their repair done?

**The run** was of 4dc6208, with TLS, and read no wrong byte. These machines were faster than the last: the floor stalled for 4.5, 4.2 and 4.1 s, and restarted in 6.8, 3.7 and 4.0, with 67 GB.

| 8,000 ranks; seconds | 64 GB, back to back | 64 GB every 8 s, on new nodes | 4 KiB a rank |
|---|---|---|---|
| Stalls | 7.6, 6.0, 5.9, 4.3, 5.0 | 6.6, 6.7; a node dies: 5.5; the coordinator too: 10.2; 5.0 | 1.6, then 0.43 to 0.72 |
| The commits in them | 0.11, 0.35, 0.09, 0.14, 0.13 | 0.12, 0.11; 0.83; 4.2; 0.08 | 0.13 to 0.37 |
| A rank's CPU, ms | 66, then 18 to 22 | | |
| Restart | 12.3 | 5.2, with two nodes dead | |
| A cell during a checkpoint, p99 | 0.45 | 0.40 | |

- **While all nodes work, they take 15 to 17 GB/s,** which is the floor's rate, and a version's bytes need 3.2 s of that. The rest is a tail of one or two nodes that are losing a fifth to a half of their CPU time to their hosts.
  Each time they are others, so shares that were learned miss them. Where writers left such a node's shards out, their repair moved over 10 GB during the next checkpoint.
- **The first restart** met for 2 s, moved nearly all in 3, and waited 7 s for one such node, which sent 60 MB/s. It was not judged slow. The second had no such tail.
- The coordinator's part of a commit was 11 to 30 ms, and once 117. Telling 8,000 ranks took 56 to 102.
- **After the second death** the commit waited 4 s for the repair of stripes that had lost two shards. Versions that lack only the dead nodes' shards wait for `replace_after`, and no repair of them was under way.

**The loop failed twice.** The first time, our own script had left the last test's router running, with its cap of 128 MB/s. Routers also kept more idle connections than a service takes. That wasted five minutes.
The second time, 10.8 GB were to drain every 10 s at 1.5 GB/s, and the services could take 1.2 to 1.4. The first three versions were persisted after 12, 17 and 34 s, and the fifth stalled for 24 s, so we stopped.
Nine sound nodes were judged to have a slow way to the archive, and the fourth version overtook the third. The archive also stood nearly idle for 2 to 3 s at the end of each version. [The causes](uneven-archive.md) lay mostly in the drain.

## The release on 64 and 256 nodes

**The questions, written before the runs.** One machine can start 256 nodes, but they then share a few cores, and it has process IDs for a tenth of the ranks. So it shows what grows with their count, and not how long anything takes.

1. On 64 nodes with 8,000 ranks: do the [rules for late nodes](stragglers.md) and the [lighter coordinator](many-nodes.md) shorten the stall and the restart, beside 62a913c on the same machines? This also rehearses the larger run, and gives its yardstick.
2. On 256 nodes with 32,000 ranks and 512 GB: does each node take 85% of what it does among 64, and does the commit stay under 150 ms? The goal is stated for that size, and hosts keep their 64 ranks, so it needs 500 of them.
3. Does any writer crash? Core files are kept.
4. On 64 nodes: does the loop still wait for room, now that the drain really starts older packs first? It had ordered them by a random ID.

### 64 nodes

All jobs had TLS and read no wrong byte, and no process crashed. The floor stalled for 4.5, 4.1 and 5.2 s, and restarted in 3.7, 3.4 and 3.7, with 67 GB. The columns ran in this order, each on new nodes.

| 8,000 ranks; seconds | bd3ddec, 64 GB | 62a913c, 64 GB | bd3ddec, 128 GB | bd3ddec, 64 GB every 8 s |
|---|---|---|---|---|
| Stalls | 7.6, 4.9, 4.9, 4.5, 4.5 | 7.5, 4.6, 7.3, 4.3, 5.4 | 12.8, 9.3, 9.0 | 7.5, 6.0; a node dies: 5.6; the coordinator too: 8.7; 6.9 |
| Commits | 0.07, 0.08, 0.13, 0.06, 0.06 | 0.12, 0.07, 0.12, 0.12, 0.09 | 0.11, 0.12, 0.18 | 0.10, 0.10; 1.1; 4.7; 0.68 |
| Restart | 4.4 | 4.9 | 9.3 | 4.7 |
| A cell's p99 | 0.48 | 0.39 | 0.43 | 0.28 |
| 4 KiB a rank | 1.6, then 0.32 to 0.36 | 1.6, then 0.35 to 0.46 | | |

The best stalls are no shorter than before, but the long ones are gone. That is one job each, so it may be chance. A first version costs about 3 s more at both sizes.

**The loop** had 20 versions of 10.8 GB, 14 s apart, and an archive of 960 MB/s, 100 ms away. One was persisted every 14.5 s, which is 78% of that rate. The longest wait for room in each had a median of 6.6 s, and reached 12.3.
So the order of packs was not what held it back.

### 256 nodes

Only 500 machines could be had, so the ranks ran on 243 hosts of 4 cores. The floor's first try outlasted the time limit that we had given it. There were four jobs, each on new nodes.

| Build | Machines | Result |
|---|---|---|
| bd3ddec | | The nodes took up to 53 GB/s. After 15 s the coordinator was replaced, and then 17 times more in 65 s. The writers gave up with "outcome unknown". The cluster then healed, and had aborted the version |
| The same | The catalog's seats had 4 cores | No failover was logged by the first coordinator. After 37 s the version was aborted, as a rank on one overloaded host had lost contact |
| 652de1d, with [longer silences](many-nodes.md#longer-silences) | As at first | No failover, and no node counted as down. Version 1 committed after 60 s, and that same host was last. It then lost contact in version 2 |
| The same | Without that host and the six that were next in CPU time | Stalls of 56.4, 32.6 and 31.5 s, with commits of 1.3 to 1.4. A restart of 32.6 s, with no wrong byte. On those machines the floor took 25.8 and 23.1 s, for 505 GB |

**So a node takes 28% of what it does among 64, and the goal is missed.** The floor's own share is 33%. While all nodes work, they take 50 to 57 GB/s, and most bytes are in after 10 s.
The rest is a tail of up to twenty nodes that lose half to three quarters of their CPU time to their hosts. With so many, a stripe often has two, and only one can be left out.
The index takes 0.7 to 0.9 s of each commit, as each of its rounds waits for the slowest node. The archive, which was in memory, filled up, so no drain was seen to end. No writer crashed.
