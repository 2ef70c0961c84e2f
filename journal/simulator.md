# The seeded simulator

Up to release 0.2.0 it had a stand-in for Raft, as described here. It now runs [the real catalog](catalog-simulation.md).

## The problem

The commit protocol's bugs need two or three things to cross within milliseconds. A harness on real
processes injects about a fault a second and cannot replay one. The coordinator, the relay and the
catalog's rules have no I/O, so `tests/sim` runs them unchanged on a simulated clock.

    cairn-sim --seeds 100000 --threads 10     # a campaign
    cairn-sim --first 4611 --trace            # one seed, event by event

A seed draws its limits (4 to 20 nodes, capacity, lease, how long a catalog write may be before it is
cut) and its own mix of 18 faults. It runs jobs and readers through 3 to 9 s of faults, heals, and then
demands repair, a new commit in each run, an empty drain, and no debris or forgotten party. In a
quarter of the seeds only one node fails, and nothing may be aborted but a version with a repeated key
or overlapping boxes. A seed takes about 9 ms of CPU.

| Real code | Modelled by hand |
|---|---|
| All of `src/commit`; `catalog/rules.cpp` and `roster.cpp`; `base/node_search` | The hosts in `src/node` and `src/client`; the keeper's loop; Raft; disks; the archive |

The oracle decodes the guarded records itself and shares no logic with the ledger. It asks more than a
client could see: every ruling, answer and fate must rest on a guarded record when it leaves.

Running the real hosts too would have needed a virtual clock and scheduler under every thread. That
was not built. The price is that a model can drift from its original, and several failures were the
model's own.

## The first campaign

At fbed9e3, seeds 0 to 299,999 pass, in under 5 minutes on 13 threads of a busy machine. They cover 4.1 million simulated
seconds, 2.5 million faults, 5.9 million commits, 744,211 terms, 76,812 disks rolled back, 62,412 recoveries and 291,747
retirements.

Any change to the system shifts what a seed does, so a failure replays only at its commit. These came from 1.6 million runs
on the way there. `journal/catalog-guard.md` has the catalog's in full.

| Seed | At | Cause | Wrong was |
|---|---|---|---|
| 24893 | 54c09ae | An empty entry behind a guarded write was demanded too | The oracle. The real floor had a like slip |
| 12867 | 54c09ae | Members of two catalogs with one token exchanged logs | The simulated Raft |
| 47170, 81112, 86027, 126006, 163357, 169331 | 54c09ae | A node retired that a lagging disk needed | The system |
| 55621 | 78d39d1 | A wiped node knew the address of no running node | The system |
| 17658, 89435 | No commit | The first cures of those two were too narrow | The system |
| 157240 | c63c0b1 | A catalog that was founded halted passed for one that had served | The system |
| 95522 | c63c0b1 | The operator tried a node that was off, and then waited another 20 s, three times over | The scenario |
| 52233, 177327; 120022 | c63c0b1 | An idle buffer's room was judged by a file that lacked a late retirement; or with a node still paused | The scenario |
| 298783, 441704, 754135 | 9b3bd0b | A reset connection made a job look deserted, and its ranks got different versions after an `unfit` mark | The system |

With the mended oracle, a guard of a plain majority fails 36 of 10,000 seeds, the same number as when the oracle is given the
last entry again.

## Old maps and lost claims

That campaign left two failures open. With the first cures in, seeds 300,000 to 1,119,999 ran at a9c6499, and three failed. At b1deacc, seeds 1,120,000
to 1,519,999 pass. `docs/testing.md` has the counts.

**Two shards in one rack** (seed 364564 at fbed9e3). The guess was a reordering that one connection cannot make. It was wrong: the notice with
the new map was lost, and a real connection drops notices once 4 MiB are queued. The relay took the map for delivered, so the admission came without one. The
writer used a retired node's slot, which another rack had taken.

| Option | Verdict |
|---|---|
| Make the simulated link reliable | No: the real one is not |
| Send the map's stamp with a verdict, and have the client wait | A new field in every notice, and the simulator would run only a model of it |
| Repeat the map until a report shows it | Taken. With just that edit, the seed passes at fbed9e3. A relay's bytes rise by 2% while ranks write and by about 10% as they begin or finish; a writer's first map comes twice |

The oracle now demands the cause: no segment is placed on a node that was leaving when its version opened. The old relay breaks that in 4 of 20,000 seeds.
A reconnection or a change of home cannot do the same, since each report says which map the writer has. A node that builds a range of the index could, as its order comes from the
leader and not with a ruling. It now waits for the leader's map. That was found by reading: the simulator builds an index on one node, and only the wait itself has a test.

**Out of patience on retired nodes** (seeds 766314 and 860618 at a9c6499; once before, with no seed). This was the model's: a rank sent each try of its
restart question to a random node of the file, where a real one asks the home that has just admitted it. Both seeds pass with that corrected for the last jobs alone, which keeps the rest of the run the same.

Reading the real client for it found worse, which the model had hidden with a better rule of its own. The client went only to nodes that its map showed as up, unless it suspected
them all. Suspicion lasts 2 s and a silent home takes 0.7 s, so it went round four retired nodes for ever, and never tried a live one that the map had as down.
`StaleMap` shows that on loopback, for a writer and for a question. Trying all usable nodes first and then the rest would take longer than the timeout in a large
cluster, and a row of dead ones would cost a lease. So `NodeSearch` gives every third try to a doubted node, in random order, and the simulated ranks run it too.

**A node that stayed down** (seed 870953 at a9c6499). It read a claim that was committed but not yet guarded, and followed it. A disk went back and the claim was lost. Another node won the same
term, and the follower ignored it, since terms only rise. Letting it change coordinators within a term would not help if the earlier term simply went on, and letting it go back
would let a late announcement strand a coordinator's own relay. So a claimant is waited for, and followed only once it serves. The oracle demands that, and the old rule
breaks it in 700 of 1,000 seeds. The rule is now one function, which the node and the model share.

## Bugs that it found

The first run failed 146 of 1,000 seeds. Several of these were suspected from reading first.

| Bug | How often |
|---|---|
| A recovery that followed an incarnation which never served dropped committed versions, unmarked | 55 in 1,000 |
| A home kept for ever the party of a writer that had moved | 53 in 1,000 |
| A coordinator that began to serve skipped all but the first rank of a new job | 27 in 1,000 |
| A failover after an `unfit` mark gave one job's ranks different restart versions | 2 in 1,000 |
| A late dismissal left a dead job's claim alive, so its run was refused to all for the term | 1 in 1,000 |
| A shard found bad before the commit still counted, and was never repaired | 1 in 1,000 |
| A coordinator whose announcement to itself was lost never followed itself | 10 in 6,000 |
| A recovery begun on a node beyond the first eight never spread | 3 in 6,000 |
| During a failover, a rival took a live job's run without asking to take over | 3 in 4,000 |
| One offer got a seat in two catalogs, and the recovered cluster never served | 4 in about 20,000 |
| A node that spoke but heard nothing stayed up and swallowed tasks, which aborted a version | 1 in 15,000 |
| Versions that could not be repaired kept the others from their turn | 2 in about 90,000 |

The seeded test of damaged manifests found one more: a record shown as open, with no ranks, passed a
recovery and then crashed the coordinator. The message and manifest fuzzers found that quoting a name
with a cut UTF-8 sequence ended the process.

## Planted bugs

Each was a one-line edit to a copy of the source.

| Edit | Failing seeds | Caught as |
|---|---|---|
| The outbox does not hold rulings | 1,000 of 1,000 | Shown before the catalog has it |
| Answers do not wait for the term's confirmation | 864 of 1,000 | A revision that is not yet guarded |
| Commit on k shards | 30 of 1,000 | Too few live shards |
| Receipts of an earlier boot count | 29 of 1,000 | Too few live shards |
| ID order is ignored | Seed 0; seed 9 ends the process | A commit past a lower open version |
| A committed version is evictable | 1,000 of 1,000 | Evictable but not persisted |
| Published when one portion has drained | 359 of 1,000 | Published before its data |
| The old owner is not fenced | 987 of 1,000 | A change of owner with no fence |
| A restart's choice is not kept | 4 of 1,000 | Ranks restart from different versions |
| A second process for a rank goes unnoticed | 23 of 1,000 | A job waits for ever |
| No repair after a node fails | 39 of 1,000 | Shards are missing after healing |
| The guard is a plain majority | 6 of 2,000 | One old disk forces a recovery |
| Members resume with a plain majority | **0 of 2,000** | |
| A deposed coordinator calls a later term's version lost | **0 of 2,000** | A scripted test covers it |

Random faults caught the weakened guard in none of 1,000 seeds. It took a fault that stages the case:
a minority lags, the power fails, and only they and one old disk return. The two misses show that
races of that width need staging too.

## What it excuses

- A version may be lost if two faults took shards from a segment before it was whole again.
- A deposed coordinator may decide a commit on a segment that its successor has swept. No catalog takes that write.
- A node that died too recently for the coordinator to know still counts toward k+1.
- One lost disk may force a recovery while the catalog has three members, or before its founders have
  all caught up.
- Only one disk in a seed goes back in time.
- The operator recovers after 20 s with no catalog, as the command does. Without that, 3 seeds in 100,000
  stayed stuck while no node said that a recovery was needed. In the two that were traced, at least two
  disks had been wiped or rolled back.
- Elections and rounds of replication are single steps, and a shard has no contents.
