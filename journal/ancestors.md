# The log names its ancestors

Each recovery draws a new `founding`, so an archive that another founding wrote last may be a successor's, a backup or a stranger's.
Release 0.4.0 guessed: from incarnation numbers, from the heads of earlier incarnations, and from versions that log and catalog share.
Testers (models) showed each guess wrong:

| Case | 0.4.0 | Now |
|---|---|---|
| A stranger that was recovered, and whose first head a purge took | Nodes halt as if replaced, and `recover` may take it over | Nodes exit 7 |
| A trial that was recovered from our backup, and has persisted nothing | `--older-archive` takes it | Exit 7 |
| The original, for a cluster that was recovered from a copy | `--older-archive` takes it, even while it is in use | Exit 7 if it has any entry beyond the copy |
| A true backup, after a purge hid one of its versions from a recovery | `recover` refuses it | Taken |
| A backup from between two returns to an earlier one | Nodes exit 7 | The same, by rule: its log cannot be told from the trial's |

## Options

| Option | Verdict |
|---|---|
| Better guesses | Each of the three was added to mend the one before. An idle cluster has no versions to compare |
| One name from `init` that recoveries keep | A trial on a copy has it too |
| Only the parent | A purge takes the entries that name the grandparent |
| The set of all foundings | Tried first, in 21 lines. It still takes the original for a backup |
| **The foundings, each with the position of its fork** | Chosen. 2 bytes an entry, and 10 to 13 more for each recovery |

A founding's list is the union of what it takes in: the log's writers and their lists, the heads, the surviving catalog and its list, and the names in the nodes' folders.
The last two were not in the first design. Without the catalog's list, the documented detour over an empty archive ends with the backup refused.
Without the folders' names, a node that restarts between the first entry and its new name would call the archive a stranger's. Such a name has the fork 0, so it makes no log a backup.

## An upgraded catalog

Its list is found by the log's audit, which reads the whole log anyway. Doing it in the first publication would have put a scan before a cold start's first answer.
The audit gives the list only if the log ends with this catalog's entry, since it may run on a node with a wrong `url`.

## What is left of the guesses

`recover --yes` no longer compares versions. Where a log has no list and its writer is not in ours, it refuses, and the way round is the empty archive.
`--older-archive` still compares them for such a log, since a purge may have taken an ancestor's name before the upgrade.

A node that starts on an ancestor's log still waits for most of all nodes. A list in its folder would not let it go on alone: a trial's folder lists our founding too, and its catalog would outrank ours.

## An independent check

A tester (a model) upgraded clusters of the real 0.4.0 that had been recovered, and then killed with two unpersisted versions and a fence. Each opened whole, also with one wiped folder.
They took their backup from before the recovery, at the first start too, and refused the archives of a stranger and of a trial that 0.4.0 had written.
Nodes do start on a stranger's archive of a lower incarnation. They wait for the operator, and no file of that archive changed under any form of `recover`.

Two rewritten tests had become weaker. Once every known owner is fenced, only a job that has neither a version nor the run shows that the log keeps fences. And nodes that wait on blank folders no longer tested a mount over a running node. Both cases are back.

## The cost

`--older-archive` used to take a backup that the cluster had gone back from, and dropped those versions from its log. That backup is the same log as the original in use, so it is refused now.

## The rules in full, as of 0.5.0

| The archive was last written by | It is |
|---|---|
| This catalog, or an ancestor before the fork | A backup |
| An ancestor beyond the fork | Another history: the original of the copy that you recovered from, or a backup that you have gone back from |
| A catalog that descends from this one | A successor's. This cluster [stops](../docs/reference/promises.md#beyond-one-failure) |
| Any other | Another cluster's. That includes a trial on a copy, and a backup from between two returns to an earlier one |

`--older-archive` takes only a backup. So does `cairn recover --yes`, which also takes a successor's, if any of the catalog is left. Otherwise they exit 7, or the nodes do at their start.
Correct the `url`, or name an empty archive and run `cairn init`. To go on from such an archive's own versions, start on empty folders.

A log of 0.4.0 or earlier names no ancestors. If the catalog does not know its last writer, `recover --yes` refuses it, and `--older-archive` demands a version that both have, from among those since the backup's last recovery.
