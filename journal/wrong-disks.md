# Disks and archives that are another cluster's, or out of date

## The problem

The register survived one old or empty disk, but took every disk to be its own and every read to be true. Each of these was
staged on 0.3.0, and `tests/system/test_wrong_disks.py` repeats it:

- One folder of an earlier cluster had the highest ballot, and overwrote four whole members.
- One start with a wrong url stored "superseded" for good.
- A halted catalog went on with its leases, aborted a version that had committed, and had its shards and notes deleted.
- A catalog that had gone back answered with an older version, while the nodes had notes of the newer one.
- One `EIO` made a node set its sound copy aside, since SQLite reports it as `SQLITE_CORRUPT`.
- With an archive 800 ms away, the comparison at the start outlasted its 3 s, and the cluster served the older state meanwhile.

The options below were weighed on paper. Only the chosen ones were built, and none was timed.

## What names a cluster

| Option | Verdict |
|---|---|
| The secret | It may change. Locally, a new secret and a foreign folder look the same |
| An ID in `cluster.toml` | Older clusters have none, so they would stay unprotected. It also misses a new cluster under the same file |
| An ID in the catalog's ballots | Protects the records alone. The map, the notes and the shards would still be used |
| An ID in the handshake | An empty node would have to take one from whoever spoke first |
| **The incarnation and its `founding`** | Chosen. Every release has stored both in the catalog and in each entry of the log, so old folders and archives are named already |

The archive decides, since the configuration names it. One comparison then catches a wrong folder and a wrong url, though it cannot say which
it is, so the message names both. A node refuses to start and does not count as empty: that would have it delete another cluster's only copy.

The first sketch started without the archive if the secret was unchanged. That stopped a change of the secret during an outage, and let a foreign
folder pass under the same file. So the nodes decide while the archive cannot: one other must agree, and no majority disagree.
Requiring two others would have stopped four nodes with one dead and one empty, which the catalog survives.

A node of 0.3.0 that never had a seat has no founding on its disk. It has no records to win with, but its map and its notes could stop the catalog. Those releases drew only odd
foundings, so new catalogs draw even ones, and such a folder is foreign to any of them. Between two clusters of earlier releases it cannot be told.
An archive that `cairn init` has just made is nobody's, because that is how a purged one starts again.

A later incarnation's log without our head may be our successor's or a stranger's. The cluster halts, and each cold start reads the log's
last known entry again. That also revives the clusters that 0.3.0 has stopped.

## Notes against the catalog

A heartbeat's list of unsettled versions comes in turns and has no revisions, so it could not be the evidence. A catalog that goes back loses the end of
its history, so a node's latest commit stands for all, in the first batch of a session. Marks have no order, so up to 256 marked notes go too.

The coordinator halts, and does not adopt the note. The same loss may have taken fences and revocations, which no note shows, and `recover` says that.

The coordinator used to send its records to a new session before it served. After a roll-back that overwrote a note with an earlier revision, and so the proof of a mark.

"Cold" used to mean that a node had followed no coordinator. If the first one died during its check, the second skipped it. It now means that none has served.

The wait for the archive ends with its answer or its failure, which takes 10 s of silence. A start during an outage therefore takes 10 s and not 3.
A fixed 60 s remain for a directory that hangs.

## A failed read

Reading the file again before setting it aside is not enough, since a disk may fail twice. SQLite keeps each file's last `errno`, which says
exactly whether a call has failed. The price is that a lasting bad sector no longer heals itself; the node reports it, and loses its seat.

## The upgrade's merge

etcd has no checksums of what it has applied. A member that alone differs from two with the same last write now adds only what cannot delete:
commits, fences and revocations. `model/upgrade.cpp` found two faults in the first version of that rule, which had passed its tests:

- A member that merely lagged could have the same records, and cast the second vote. The one whole member was then outvoted, and its pin lost.
- If the damaged member won the election and the merge was cut short, the catalog's records matched no member's, and were trusted in full.

A wrong bit in a member that lags, or that alone has the last write, cannot be told from a divergence. It is caught only if the record fails its check.

A commit that the merge gives up is now recorded as lost. Otherwise its notes would halt the new catalog.

## An ID's holder after a recovery

The last record in the log held an ID, but a mended log repeats records in the order of their transactions. The holder is now chosen by state and incarnation.

## What checks this

The system simulator's register never goes back, since its oracle ends a seed there. So `halting_test.cpp` tries every earlier state of the real coordinator's records under every
state of the notes, and `merge_test.cpp` every bit of one member. The models have 385,857 states for halting and 187,381 for the upgrade.

The simulator used to excuse a halt or a recovery after any two lost disks, and a lost version after any two faults, however far apart. They must now overlap. 6,000 seeds showed
no loss that the wider excuses had hidden. `test_removed_rules.py` compiles one edited file and links the program again, some 7 s a rule, where a copy of the tree took minutes.

The fault harness used to drop every answer of the archive during a purge but "not found", wrong ones too. It now excuses errors that name the gap, and listings that
lack versions from before the purge's limit.

## Rules that the user's manual leaves out

A node's folder, each of its disks and the archive name their cluster. The secret and the addresses play no part in that. A starting node compares them before it uses anything.

| The archive | The node |
|---|---|
| Is the same cluster's, or a successor's | Starts |
| Is another's | Exits 7, and names the folder and the archive. Correct the `url`, or move the folder aside. The rest go on as with one node down |
| Ends before the folder's last recovery, as an old copy does | Waits until most of all nodes have the same name |
| Does not answer in 2 s, or has an empty log | Waits until another node has the same name, and no majority has a different one. `cairn status` says so |

A node that started without the archive's word, or with an empty folder, drains nothing until its archive shows this cluster's name. The others do its share, and its log says why.
Before a node writes the first entry there, or trusts such an archive in an election or a recovery, three nodes, and most that answer, must see an object that it has written.

A copy of the archive has the same name. So a node whose `url` differs from most must pass that check too before it drains, publishes or deletes.
Half of the nodes are enough where the others' archive does not name the cluster.
`cairn recover` exits 7 if a running node's archive has entries that its own lacks, or has another `url` and cannot be read.
Elections do not tell a copy from the original, and no node does if one `url` leads to both.

A running cluster that meets another's archive persists nothing, says so, and goes on when the right one is back. Two things have no name: an archive that no cluster has yet
written to, and the folder of a node that has last run 0.3.0 or earlier and has no copy of the catalog. That folder is refused only by a cluster that a later release has founded.

A read of the catalog's files that fails is not damage. The node keeps them, does not vote, and opens them again after 3 s.
