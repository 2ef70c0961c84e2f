# A version that cannot be read lets later ones pass

## The problem

With three nodes down before a version's drain, that version cannot be read until they return. Later versions, written to the other nodes, committed and
even drained. But a run was persisted in ID order, so none of them was persisted or could be evicted. The buffer filled, and the job stopped
for the sake of a checkpoint that it no longer needed.

## Options

These were judged by reading; only the last was built.

| Option | For | Against |
|---|---|---|
| Skip it, and log nothing | No new format | A reader of the archive is told that the version does not exist, and later sees it appear below one that it has read. If the later one is unfit, a restart takes an older version |
| Log it as persisted with a loss, like one whose packs were purged | The mend and the keeping exist already | A prune could delete a version that never was persisted, `recover` would not judge it, and every message would blame the archive |
| Log it as lost, and take that back with a higher revision | No new field | A recovery believes the log, and would give up a version whose nodes are back |
| **Keep its place in the log,** and leave it `committed` in the catalog | Eviction, pruning, repair and `recover` treat it as before. A recovery reads the place like a node's note | A new field |

## Details

**Every entry repeats the places.** So the catalog needs no record of what was logged, a new coordinator works them out from the records, and a gap
or a mended log loses none.

**A trap.** After a gap, a reader takes the first version that is persisted as proof that no higher one is missing. A late version would break that: with 3 in the
gap and 1 persisted after it, the reader would have called 1 the newest. So the entry that persists a late version still has its place, and such a version proves nothing.

**When a version counts as unreadable.** Passing is safe at any time, but scripts persist the newest version and then count on the older ones, so it must be rare.
At first a failed share said only "unavailable", whether the buffer or the archive was at fault, and the coordinator guessed.

| Rule, besides a share that finds data lost | Fault |
|---|---|
| It has failed twice, and a node is down | Versions pass each other at the end of any outage |
| A try has failed that began after a later version had drained | So does one whose own uploads fail |
| The same with two nodes down | The same, more rarely |
| **The share says that its read failed, and which nodes were down.** That must be several, the same twice in a row, and all must still be down | |

Such a read also ends its upload at once, where it used to be repeated for 10 s. Behind three unreadable versions of 72 packs, a fourth was persisted after 8.6 s in place of 86, in single runs on a loaded machine.

## What a tester (a model) found

Three places still took a run to be persisted in order:

- A run's line in `cairn status` stopped counting at its newest persisted version, and so showed none unpersisted.
- `history` of the archive alone read a version of which the log had only the place, from whatever packs had arrived.
- With `reuse`, the unreadable version went on lending, and every later one was aborted.

`verify`, `ls`, `get` and `restore` of the archive alone say "unavailable". Gaps, mended logs, retention, sweeps and `mount` were only read, and showed no fault.
