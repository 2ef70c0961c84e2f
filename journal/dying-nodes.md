# Nodes that die under a checkpoint

`bench/dying_nodes.py` kills nodes 35% into a job's third checkpoint, while the first two are still unpersisted. It follows [the first design](placing-anew.md).
Unless a row says otherwise, it has 12 nodes with links of 8 MB/s, 32 ranks and 400 MB. Two deaths made a stall of 5.7 s one of 42 s.

## The roofline

A commit needs a margin of one node, or two with three parity shards. To give that back to a settled stripe, each of its k shards must leave its node once, whatever the code:
the loss of that node is to be survived. So a segment costs its own length on the incoming links. Its writer has freed it, and cannot help.

If a part f is settled at the deaths, a part s of the stripes has lost its margin, and the healthy stall is 1:

| Deaths | Stripe | s | Before | The rest, on fewer links | Repair | Sum at f = 0.35 |
|---|---|---|---|---|---|---|
| Two of 12 | 8+2 | 0.68 | f | 1.2 (1 - f) | 0.65 f | 1.36 |
| Three of 12 | 7+3 | 0.95 | f | 1.33 to 1.63 (1 - f) | 0.96 f | 1.55 to 1.75 |
| Two of 32 | 11+2 | 0.16 | f | 1.07 (1 - f) | 0.14 f | 1.09 |

At f = 1 these are 1.65, 1.96 and 1.14. Repairing during the write would gain nothing, as its links are full.

## Where the time went

`--trace` prints each link's use four times a second. The links carried about four times the version after its writers had ended, so the first guess was that repair did too much.
It did, but those bytes were the two older versions'. Their repair has the lowest priority, and the commit's waited behind it in two places.

Single runs at a load of 60 to 280, each with the rows above it. The first column has ranks of 16 MiB.

| Change | Two, with parity 2 | Three, with parity 3 |
|---|---|---|
| None | 7.35 | |
| Only the margin is rebuilt, on spares, and read in pieces. Writers send again what dead nodes had synced | 7.19 | No commit |
| The commit's repair has its own memory. Background jobs had held all of it while they gave way on the link | 2.31, 2.88 | No commit |
| A detoured shard is sent to its own slot, to free its spare. Without that, a few stripes fell back on second slots, or could get no margin | 2.30 | 2.55 |
| Its puts have their own connections. They had waited 4 s behind background puts, which are offered in order. And it is dealt in rounds of 4 MiB | **1.50** | **1.76** |

What the changes of the second row gain by themselves was not measured, since the waits hid it.
What is left is the dealing: the links are 60% full during the repair, as one segment takes 0.45 s of a link and nobody knows beforehand which need work.

## Figures

Commit cd19e66b, three runs on a machine of 32 cores that ran these cases at once. Each run draws its nodes, and checks every byte in a restart.

| Deaths | Flags | Stall over the healthy one | Goal |
|---|---|---|---|
| One | `--kill 1` | 1.11, 1.13, 1.09 | 1.1 |
| The coordinator | `--kill 1 --coordinator` | 1.07, 1.08, 1.13 | 1.1 |
| Two of 12 | | 1.52, 1.58, 1.62 | 1.8 |
| Two of 32 | `--nodes 32 --link 4e6 --megabytes 500 --ranks 128` | 1.58, 1.44, 1.43 | 1.3, **missed** |
| Three of 12, with parity 3 | `--kill 3 --parity 3` | 1.58, 1.69, 1.57 | 2.0 |
| Three of 12, with parity 2 | `--kill 3` | Begun again after 10.1, 10.2 and 10.3 s, and committed | 15 s |

Among 32 nodes the writers end at 5.6 s, and the commit takes 2.1 to 3.0. One node gathers a whole segment, which takes a second of its link, so the node that is dealt two or three decides.
That explanation was wrong, and [the goal has since been met](three-deaths.md#two-of-32).

## A restart with three nodes dead

`bench/sick_node.py --steps restart --faults killed --sick 3 --at 0` reads 300 MB of a persisted version, in 3.6 s when healthy. About 55% of the stripes cannot be read from the buffer, which is 3.3 s of the archive, so the goal is 7.6 s.
It took 15.3, 11.9 and 10.9 s.

A reader asked the buffer twice for such a range, and then waited for the archive before it finished the next. It fetched the whole range, though one shard would do.
[A patch](dying-nodes-restart.patch) sends those ranges to the archive at once, after the first has come from there. It took 11.5, 9.6 and 11.1 s, which is too little to tell, and is not in use. The rest was not traced.

**Now the archive is one more place for a data shard.** Once more nodes have failed or are down than parity covers, a fetch asks it for as many shards as are short, beside its other requests. The segment's owner cannot check such bytes, so it neither shares nor keeps them, and the reader checks the frames as always.
If the archive fails or lacks them, the fetch forgets that it asked, and goes on as before. In turn on a busy machine, 0c190bc0 took 10.9, 12.9 and 12.1 s, and the new code **4.8, 5.0 and 4.6,** where healthy restarts took 3.5 to 3.6. The nine links that are left need 4.2 s.
Nodes that answer that they lack their shards still send the reader to the archive for all of the range, as that looks like an eviction.

## Spares or second slots

Second slots need two shards for each stripe, send them all to two nodes, and give a margin of one at most. A spare needs one shard, and every node is some stripe's spare.
So a group whose stripes leave spares gets second slots only when a survey has fallen short: for stripes under 16 KiB a shard, and for those of a tight buffer.
Background repair uses spares too, so committed versions get their margin back without waiting for `replace_after`. The repair of open versions does not, as their writers may still be choosing.

The first build also tried spares for a segment that could not be read. That failed for ever, and status no longer said that the version was lost. A system test caught it.

## Shards that are gone

A finished version waited for its deadline and 10 s more, since its nodes might return. Now a repair that finds a segment unreadable names the nodes that are down in its group.
When those have been down for 10 s, at least half of the nodes are up, and they can take a stripe, the version is aborted. Receipts alone would not do: repair may have moved the shards since.

A version whose ranks are still writing is not aborted sooner. Without an index, a lost segment looks like one that is on its way.
With three parity shards, a tiny stripe whose survivors are the very nodes that stand in gets no margin of two, and its version waits for the deadline. So may one on fewer than ten nodes.
