# Detours

## The problem

A shard was bound to its node before anyone knew who was slow, so the slowest node set the stall. With three of 32 links at a quarter, drawn anew for each version, a stall of 5.4 s became 23.5.
On 250 real hosts, half of the nodes had their bytes after 3.8 s and the last after 9.4 to 14.5. [Shares](shares.md) and [verdicts](slow-nodes.md) are learned, and a rank has only about two stripes to learn from.

[The study](study-scale.md#1-tails) compares hedged copies, wider parity and detours, and has what each part of its trial gained alone. Three spares won. [The manual](../docs/internals/placement.md) has today's rules.
Unless a figure says otherwise, it is a single run on a machine of 32 cores at a load of 140 to 230, and so only a hint.

## Which slots are spares

| Option | Verdict |
|---|---|
| Record detours in the index | It would revise most ranks' keys, and void the early index |
| The three lowest unused slots, as in the trial | Wrong: they change when a slot is emptied or filled, and readers then look elsewhere |
| Four, by the segment's hash | By calculation, half of the shards on eight racks of two have no spare in their rack. Dead nodes use up places too |
| **Every unused slot** | A miss asks more nodes, so it asks them all at once. Shards under 16 KiB are exempt, since their stripes are narrow |

The trial passed over spares that were down, and so could call a segment lost that was only out of reach. Each such spare now counts as one shard that may exist.

The number of spares follows one rule, a sixteenth more room. That gives none below eight nodes, which therefore lose what reliefs gave to six or seven nodes at half speed. Reliefs, the nodes' intake reports and the hurry of large jobs are deleted.

## The tail of nodes that lack CPU

On real nodes the trial removed only half of the tail. The guess was bytes that are stuck in a weak node's window. A trace of each shard confirmed that they had been granted: 24 nodes had 0.1 cores each, and three a quarter of that.

| In later versions | A healthy node | A weak one |
|---|---|---|
| From `go` to the sync: median; worst, s | 0.05 to 0.6; 0.4 to 2.0 | 0.6 to 1.4; 1.9 to 8.4 |
| Shards that it synced in time | 110 to 215 | 6 to 18 |
| Shards that it was sent in vain | 1 to 31 | 30 to 94 |

The link's window has a controller. The 144 MB of received shards behind it had none. `flight_test` runs the real sender against nodes that are only queues, and shows what the depth alone does:

| Stall over the sum of the speeds; mean of 5 seeds | A node takes 2 shards at once | 16 |
|---|---|---|
| 32 nodes, none slow | 1.06 | 1.10 |
| 3 at a quarter | 1.12 | 1.58 |
| 6 | 1.14 | 1.57 |
| 128 nodes, 10 slow; 26 | 1.13; 1.38 | 1.61; 1.98 |
| 12 nodes, 2 slow | 1.13 | 1.66 |
| 8 nodes, 1 slow | 1.17 | 1.95 |

A wrong guess: shards that are late by chance use up the spares, so only a stripe's last ones should get them. With a sooner second send, that changed 1.14 to 1.23 and 1.57 to 2.02 with six slow nodes. It helped only deep queues among 8 or 12 nodes, by a tenth. Dropped, until [a trace of real hosts](idle-in-a-write.md) showed that the model was wrong.

So a node now bounds its backlog by time. The steps, in `backlog_test`'s model of a disk that syncs in batches:

| Rule | Result |
|---|---|
| 80 ms for every node | A disk with syncs of 10 ms keeps 77% of its rate |
| Judge the rate by one body's place in line | Batches fool it: waits of 2.9 s |
| 80 ms only while over 40% of its offers pass or come in vain | Costs sound nodes nothing. See the figures below |
| Its flaws | Withdrawals come too late for a first version, which took 10.8 s on real hosts. And bodies cease to count after a second, for hung disks, so a node that was slower than that was never bounded |
| **Also 400 ms for all others, and a body that ceases to count lowers the rate** | 95% of the rate with syncs of 10 ms, 84% with 100 ms, and 66% with 400 ms |

| Later stalls, s | Detours alone | With the third rule | With the last |
|---|---|---|---|
| 20 nodes of 0.25 cores, two at a quarter; 64 ranks, 1.6 GB | 6.7, 9.3, 2.7 | 2.0, 2.4, 1.8 | 2.3, 5.1, 2.4 |
| The bytes that nodes received, over the data's | 1.37 | 1.26 | 1.28 |
| 32 real hosts with 128 ranks and 1 GB each, several of which lose over half of their CPU. 0.6.0 took 12.5, 15.3, 9.2, 8.3 | 11.0, 13.2, 11.9, 6.5 | 5.5, 5.2, 6.4, 6.1 | |

The real hosts' second column was run with `--effort fast`, and other changes lie between the builds. The 5.1 s had a commit of 2.1 s.

```sh
bench/shifting_nodes.py                # slow links; --slower 0 gives the healthy stall
TMPDIR=/dev/shm bench/shifting_nodes.py --nodes 20 --slower 2 --cores 0.25 --ranks 64 --megabytes 1600
```

## Room

Three bugs aborted a version that fitted, since stripes went around a node and filled the others.

| Option | Verdict |
|---|---|
| Delete abandoned shards | The store frees only whole files |
| Wait for the node | A dead one never comes |
| **Keep its slot in the stripe, and leave its shard out** | The others fill no faster. Until it returns, the version survives one more failure and not two, as older data does |

Three paused nodes of twelve need no second placement any more: with 8+2, either they are spares, or spares and the one shard that may be left out cover them.

A tester (a model) found no loss or wrong answer under pauses, deaths, wipes and retirements. It found these:

| Find | Now |
|---|---|
| On a loaded machine, 95% of what `advise` allowed was refused as too large | Suspects no longer narrow a stripe that has spares, and second sends need no grant |
| 96% of what stripes without spares hold was refused after two pauses, on 8 nodes | That is more than `advise` now allows. Spares cost 3 to 6% of the room in a buffer's first half |
| On 20 nodes, four ranks fill the groups unevenly, so 96% may not fit. So it was before | [Fixed](three-deaths.md#room) |

## Left

- A rank whose home is starved is late however its shards go. In the trace, the last segments were launched after 6 to 11 s, when half had settled after 2. That the home was the cause is a guess.
- A weak host also sends its own ranks' bytes slowly. Giving its node nothing was not tried, nor was a group with the rank's own host.
- Index pages with shards under 16 KiB still wait up to a second for a weak node.
- In racks, a node that is away loads its neighbours, however tight the buffer is.
