# The catalog as a quorum register

This replaces [etcd and its guard](catalog-guard.md), whose last commit is fb764b1. The checks have their own files:
[the model](catalog-model.md) and [the simulation](catalog-simulation.md). So has [the upgrade](upgrade.md).

## The problem

Release 0.2.0 lost an acknowledged version on five real processes, with pauses, kills and one folder put back. The old disk had forgotten its vote,
so one Raft term got a second leader, and two members held different entries at one term and index. Raft takes such logs for equal and never compares them again.
The guard then saw the same `head` on four members, and confirmed writes on top of records that differed.

An old disk needs every election to share two nodes with every write. etcd elects with three of five, and nothing outside it can change that.

## Why the earlier checks missed it

| Check | Why it could not see it |
|---|---|
| The simulator | It ran a stand-in for Raft, in which an entry was a pointer to its parent. Two members could not hold different bytes at one term and index, so the harm had no way to be represented. It did show two leaders in one election, in 2 of 50,000 seeds, and we read "no record lost" as a result, when it was a property of the stand-in |
| The Spin model | It modelled the guard's rules over an abstract log, and so assumed the very property of Raft that an old disk breaks |
| The fault harness | It ran real etcd, but the loss needs a copy of a disk from before an election, a crash of all before the next, and a write in flight. Random faults did not line these up. Its checker saw only what clients saw, and diverged members answer alike until the one that has the commit stops coordinating |
| We | We wrote the doubt down as an open finding and did not stage it. Staged, it takes ten seconds |

So the simulator now runs the catalog's own code and compares the members' records, and a doubt is staged on real processes.
`test_a_disk_that_forgot_an_election_elects_no_second_coordinator` does that for this one. It passes on 0.2.0, whose guard waits in this
simpler order of events, and fails with the cause planted: an election by any three disks gives a version that was marked unfit.
`test_all_restart_with_a_bad_disk_and_another_node_dead` fails on 0.2.0 with an empty disk.

## Packaged systems

None was built in. The design that we started from had tried etcd with more rules, and read NuRaft; the others elect by majority and trust their disks.

## Where the build differs from the design that we started from

Each of these takes something away. They were chosen by reasoning and then model-checked; no rival was built, so there are no numbers to compare.

| The design had | Now | Why |
|---|---|---|
| Any node may win, and fetches the best records | A candidate adopts only its own, as in Raft | No fetch, and a failover reads the local disk. The node with the highest stamp must stand, so every node does, members first |
| A rejoin is deposed unless the adopted records bear its term | The coordinator's latest state counts as a reply | A write under way needs no second look: the new ballot's first write covers it |
| The last writes on disk | In memory | Half the bytes for each write. After a power cut a member that lags by one write takes a whole copy |
| A rejoin never interrupts a copy | A copy's position is a stamp and a key, so any ballot can continue it | No rule needed. Writes go on meanwhile: each page comes with what has changed below it |
| A back-off for each node that rejoins | One pause of 100 ms, and a store that fails rests for 3 s | A node that answers a heartbeat in time also answers the poll, which waits as long |
| The founder writes a first state to all seats | It stores it, and any holder passes it on | A first state is only the oldest possible disk, so a founder may die at any point |
| No set of three | Three founders give the fourth seat to a dead node | Three of four elect and write |
| A cold start always asks the archive | Only if two or more nodes are unheard | A later incarnation that has served is on three nodes, and one at most is bad. So unpersisted versions can still be read after a restart of all while the archive is down |
| The node's own logic for vacancies and handing over | The catalog's heartbeat, and a release that names a successor | One failure detector. `succession`, `TakeOver`, the floor and the witnesses went |

Founding as an ordinary election over empty stores was the first idea. It fails when the first write reaches one node: the others are then "empty",
and no election may count two of those.

SQLite has no checksums, so one row holds the state and a sum of all records' hashes. It is checked when the store opens, and before every load or copy.
The format number is inside that row, so a flipped bit cannot pass for a newer format.

## Wrong guesses

The model and a line-by-line reading found four faults in the first version of the code, none of which the tests on real stores had shown:

- A member with a note but no records counted as empty. With one more bad disk later, the catalog waited for a dead node.
- `load` could return empty records under a valid term, if a recovery emptied the node's own store between the claim and the read.
- Poll answers counted as "heard" for skipping the archive, though those lives need not have run together, and the archive's word could be 5 s old. Now it is promises, or a word asked for after the poll.
- A first state left a node "proven".

Later, under ThreadSanitizer on a full machine, a write of 8 MiB never ended. A node answers no heartbeat while it stores, the coordinator resigned after 5 s
without one, and its successor began the same write. Lists are now cut at 1 MiB, and a member that is storing has the whole 10 s of that call.

## Against etcd

Three alternating runs on an idle 32-core machine, fb764b1 against 1ce1966. The commands are `Figures.DISABLED_Print` and `bench/scale/restarts.py`.

| | 0.2.0 | The register |
|---|---|---|
| A write, ms | 4.85, 4.73, 3.96 | 1.00, 0.85, 0.94 |
| A confirmation, ms | 2.67, 2.60, 2.02 | 0.35, 0.29, 0.32 |
| Killing the coordinator until `newest` answers, s | 0.535, 0.594, 0.526 | 0.525, 0.569, 0.522 |
| Loading 200,000 records, s | 4.28, 4.44, 4.28 | 0.86, 0.85, 0.82, with the 0.5 s of the failover |
| An empty member back, with those records, s | 1.05, 1.13, 1.06 | 1.25, 1.10, 1.09 |
| A node's start until it serves, ms | 71, 69, 63 | 80, 74, 74 |

A real cluster of 0.2.0 with 94,656 versions, at a load above 100, failed over in 2.1 s (1.5 to 2.2). `cairn up` upgraded it in 4.4 s, all 100 runs had the
same newest version, `cairn bench` passed, and it then failed over in 1.3 s (1.1 to 1.4).

The aim was half of the old 3,000 lines. It is about 2,300, of which the store and the hosts are 700, and the upgrade adds 1,200.

## A recovery beside a living catalog

This is how 0.3.0 did it. [Recovery is now an election](recovery.md).

The model left this open, and the independent check staged it: eight nodes, the five members cut off, and `recover` on the other three. With the archive in reach the
old side acknowledged for 38 s more, and lost one version. Without it, all 103 that it acknowledged until the cut healed vanished, and status said healthy. 0.2.0 has the same design.

| Cure | Verdict |
|---|---|
| A coordinator that misses three nodes commits only under a lease from the archive | Rests on clocks, and stops commits when a rack and the archive are down together. Not built |
| `recover` refuses while three nodes may be running unheard | Built. A refused connection shows that a node is not running, and one that starts later is not steady, so it asks the archive. A host that is off looks like one that is cut off, so there the administrator must name it |

At first a refusal from any host counted. The next check staged a firewall that rejects packets, and lost a version. So now only a refusal on the recovering node's own host counts,
which keeps `recover --yes` working on local clusters. A node that is wrongly named still passes for stopped.

## Heartbeats behind a large write

Cutting lists at 1 MiB was not the whole cure for the write that never ended: the same test failed again, and this time we printed the reason. The coordinator had not resigned, but was deposed.
Its heartbeats waited on the connection behind one record of 8 MiB, as they would on any slow link. Large messages now take a second connection, and the largest record is 2 MiB,
three times the largest that Cairn writes. Both changed at once, and the test's record follows the limit, so their shares in the cure are not known. The test then passed under ThreadSanitizer, pinned to one core at a load of 200.

## The rules in full, as of 0.5.0

| Event | Result |
|---|---|
| The coordinator dies or pauses | Another member takes over after half a second |
| One other member is down | Writes go on. After `replace_after` a spare node gets its seat |
| Two of five are down | Writes go on. After 2 s spares get their seats, or else the seats go to four |
| A node restarts, with any disk | It catches up from the coordinator |
| From 10 nodes, with no racks named: a fifth of the nodes, by number, has two seats and another none | One seat moves |
| A member is leaving, or its rack or host has two seats more than a spare's | Its seat moves |
| All restart | They elect when all members but one answer, and if two or more nodes are silent, the archive too. New versions and restarts [wait for the archive](../docs/reference/promises.md#when-every-disk-is-put-back) |
| Too few disks are left | `cairn status` says so, and `cairn recover` makes a new catalog on three nodes or more, from the latest records that they have |

1. **Poll.** A candidate asks every node for its life and promise, and from then on talks only to those lives. A node that has just heard
   from another coordinator refuses.
2. **Promise.** The ballot is one above the highest promise. A node grants it only if its promise is still the one that was polled.
3. **Win.** The candidate adopts its own records. It needs promises, with no higher stamp, from three steady members. Failing that, it waits for
   every node that answers, none may have a higher stamp, and it needs all members but one, of which at most one has neither records nor a note. A higher note always stops it.
   It raises the term, and writes once before it serves.
4. **Write.** Members store a write only on the exact stamp before it. One that is behind gets the missing writes, or else a whole copy,
   which replaces its records in one step. Three members acknowledge a write.
5. **Confirm.** Before a read is answered, three members say afresh that their promise is still this ballot.
6. **Note.** Heartbeats carry the acknowledged stamp. A node that lacks that state stores it as its note, about once a second.
7. **Rejoin.** To take in a node that is outside its ballot, the coordinator runs steps 1 to 3 again, and keeps its term. A higher stamp deposes it.
   If three members are silent or not steady, it resigns instead. A term that is won so [waits for the archive](../docs/reference/promises.md#when-every-disk-is-put-back).
8. **Change seats.** Newcomers get a copy. The coordinator writes "old and new", and then "new". In between, every count must be met in both sets.

An election thus shares two nodes, or a steady one, with every write, and at most one of them can have forgotten it. A former member whose disk
went back tells by its note that its old seats are gone.

## Figures that the manual had

Six nodes in one process, on the loopback of a 32-core AMD EPYC virtual machine, with TLS and 200-byte records, as of commit 71216f1. The ranges are the medians of three runs.

```sh
catalog_test --gtest_also_run_disabled_tests --gtest_filter='Figures.DISABLED_Print'
```

| A write | A confirmation | Failover | With 200,000 records: failover | An empty member back | Restart of all |
|---|---|---|---|---|---|
| 0.85 to 1.0 ms | 0.29 to 0.35 ms | 0.51 s | 0.82 to 0.86 s | 1.1 to 1.3 s | 0.44 s |
