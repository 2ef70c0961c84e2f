# One table of evidence

## The problem

[The review of 0.6.0](design-review-0.6.md) found seven classes that questioned the archive, each with its own rules for trying again, for growing old and for recording a loss.
They had drifted apart. A read-back and a look both cleared an eviction, yet only the look lapsed when the version's loss changed. Only the audit warned a lost pack's heirs.

## The design

`Evidence` has a row for each question: a version, a kind, and for some a lender. It alone starts checks, repeats them, records what they find and lets it age. Three callers decide what to ask: `EvictionRule`, `PruneGuard` and `PackAudit`.
The drain and the log's repair each ask one kind.

| Kind | Who asks | It counts for | A failure |
|---|---|---|---|
| Look | An eviction | Ten times its length, from 0.25 to 30 s, and only within 1 s of an answer | Races on three nodes |
| Read-back | An eviction of what a restart needs | Its length, or 5 s | Is tried again while someone asks |
| Whole | Clients, rules, new disks, mends | The calls that came before it began | Is a client's answer. A rule waits |
| Borrowed | The drain | Until the version is persisted | Is tried again |
| Sample, verdict, reread | The audit; the log's repair | Nothing: they only find losses | Is tried again, within bounds |

| Option | Verdict |
|---|---|
| One proof for each version, with a depth and an age, as the review had it | Rejected by argument. A quick shallow check would replace the deep one before its client had asked again, and a read of the buffered part says nothing of the rest |
| **A row for each kind, and calls that share a row's check** | Chosen. Every limit stays as it was, so the old tests judge it unchanged |
| A silent look moves on, as `Spread` could already do | Rejected: the first node may be the one that answers. `Spread` now races, and the looks' own `Tries` are gone |
| The search for an open version's loans as a row | Left out. It asks the buffer first, returns holdings and records no loss, so it would share only the `Spread` that it has |

A sweep's look at its fallback is not in the table either. It is part of a task that deletes, and each node repeats it for itself.

**The wrong guess was the size.** The review expected 400 lines fewer, and it is 79. Most of those classes was the choice of what to ask, and the reasons for it, which no table removes.
`EvictionLeases`, `ReadBacks`, `ArchiveReview`, `ArchiveProbe`, `StandIns` and `ReadBackLine` are gone, and `PackAudit` has under half of its 790 lines.

## What it found

`evidence_test.cpp` runs the coordinator beside a model that sees only tasks and answers. It draws outages, failovers, slow and failing tries, purged and rotten packs, clients and waiting nodes, for 40 seeds.

- **A read-back that had found a loss still cleared the version after the mend,** in 19 seeds. Had the lost pack been the index's, that read had read nothing. It now lapses with the loss, like a look.
- **A large restart point that new disks had exposed was only listed, and never read.** The choice of a look by listings forgot that switch. This was seen in moving the code, and has a test of its own.

## Reading only what must go

With two of 8 nodes down the buffer holds 1.6 versions, and [each restart point was read back whole](full-archive.md#restart-points-that-must-go) so that two fifths of it could go.

A node now names a *reach*: for each of 255 lanes of ranks, how far along their streams its next files go. It has a fixed size, so 1,000 nodes can send theirs, and it can only name too much.
The coordinator reads the union. The node evicts a file only if the reach that was cleared covers every entry of it. So a segment is still read before its first shard goes, and the rest keep all their shards.
A mend joins those with the read segments from the archive, even in one pack.

- The node sizes its part by what the open versions will take, plus a sixteenth. If that was too little it asks again, for twice as much at least.
- Nodes' parts differ a little. What is added to a read counts no longer than that read does.
- An order to evict, and a writer that was refused, still have all of it read.

`DOWN=2 VERSIONS=4 bench/capped_loop.sh`, three times in turn, under a load of 50 to 100. A version needs 11.2 s.

| | A cycle, s | Over 11.2 s |
|---|---|---|
| Read whole | 26.8, 28.6, 27.0 | 2.4 to 2.6 |
| Read in part | 20.6, 18.3, 20.5 | 1.6 to 1.8 |

**The goal of 1.3 cannot be met on this stand-in.** It caps both directions together, so the two fifths alone make 1.4. To drop only parity would need no read, but it frees a third, and leaves the last copy with no spare.

The cost: a writer that needs much more than its run's last version may wait for several reads, each with its own round trips.

## What still stands in the way

- **Finished runs that hold the room.** A run's first version cannot be foreseen, and a read counts for 5 s. So each small restart point costs about seven requests within the stall, and 1,000 cannot fit into 70 ms.
  On an idle machine, with versions of 100 MB that stall for 0.08 s, 2,000 such runs made the first two stalls 0.48 to 0.60 and 0.25 s before the table, and 0.40 to 0.68 and 0.31 to 0.54 s with it.
  Nodes then named a part of each tiny version in every question. They no longer do. Three more pairs, on a noisy host, show no clear difference: 0.50 to 0.63 and 0.33 to 1.72 s before, and 0.44 to 1.06 and 0.33 to 0.52 s now.
  A small read could stand for the look as well, which would save two of the seven. That was not built.
- **An archive 1.2 s away.** A look is already one round trip of the ten. It could run beside the log's entry, but the table would then record losses of versions that are not yet persisted. The other round trips keep two clusters out of one archive.

## What a tester (a model) tried

| Tried | Result |
|---|---|
| 72 seeds on 4 to 8 nodes. A restart point of 1 to 5 ranks, in some with a base, got one to three flipped bytes anywhere in its packs. One to three versions of random size then took the room, and in half of the seeds a node or the coordinator was killed | It always read back, could be persisted again, and then read whole from the archive alone |
| The same, with a planted fault that reads less than it clears | The check failed, at seed 4 |
| Six runs of 260 tries to save, side by side with the code before the change: steps that repeat or go back, `--keep-every` changed every 20 versions, failovers, and in three of them marks | Both kept the same versions throughout |

Not tried: over 255 ranks, which share lanes; several disks in a node; the rebuilding of an older base in an outage; and any speed.
