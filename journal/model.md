# Model-checking commit, failover and the catalog's guard

The guard has since been replaced, and `guard.pml` with it: it is last at fb764b1. [The catalog's model](catalog-model.md) follows it.

The design's three guard rules were reasoned and not tried, and the faults that they are for are too rare to meet
by chance. So two Spin models try every order of events within small bounds. `model/check.sh` runs the searches in
`model/expected.txt`; `model/check.sh guard MEMBERS=4 WITHOUT=grown_settles` prints the steps of one.

## What is searched

| Model | Bounds | States |
|---|---|---|
| Commit | 2 writers, 2 terms, the deposed coordinator runs on: with a takeover; one job; a reader | 196,673; 372,414; 134,319 |
| Commit | 3 writers, 3 terms, the deposed one is dead: with a takeover; a second attempt | 298,368; 170,944 |
| Guard | 5 members: 2 changes of voters and 1 record; 1 and 2 | 550,642; 54,195 |
| Guard | Up to 5 members and 2 changes, from 4 founders; from 3 | 436,928; 340,540 |
| Guard | 4 members: 3 changes; 2 with a spare node | 362,482; 114,004 |
| Guard | 3 members, 3 changes | 42,273 |
| Guard, run once | 2 records: 4 members and 3 changes; up to 5 from 4 founders and 2 changes | 3,304,183; 3,888,142 |
| Guard, run once | 2 records: 5 members and 2 changes | 5,642,326 |

The searches run once lacked `regrown_settles`, which only makes fewer rosters settle. Those with five members
and three changes were stopped after about half an hour, unfinished and with no error under the final rules.

`commit.pml` promises that an outcome never changes, that no verdict is false, that IDs commit in order and only for
the run's owner, that a read is neither stale nor uncommitted, and that every writer is told in the end. `guard.pml`
promises that with one old or empty disk no member that lacks an acknowledged record can win an election, and that a
restart of every node elects a leader. Eleven goals show that commits, rejoins, replacements and resumes do happen.

## Each rule removed

| Removed | Result |
|---|---|
| Term check | A deposed coordinator overwrites an outcome |
| Sequence check | A late copy of a write undoes a later one of the same term |
| Output gate | A writer is told of an outcome that the catalog does not have |
| Confirmation of reads, or that it begins after the question | A deposed coordinator answers with an old version |
| Abort on takeover; fence | The old job commits; it takes the run back |
| Lowest ID first; refusing low IDs | Versions commit out of order |
| Resending | A version hangs after a failover |
| Guard rule 1: 4 of 5, 3 of 3 | Loss, with no change of voters |
| Guard rule 2: rejoin, or wait for the guard count | Loss after one change of voters, also if a majority is enough to resume. **None with fixed voters:** rule 1 covers that |
| Guard rule 3: the floor | **No loss** with one bad disk. With two the record is lost either way, and only the floor reveals it |
| Counting in the settled roster; in the holder's own roster | Loss after one change, if the note of promotions goes too. That note is a third roster, and covers for either within these bounds |
| Accounting for old voters | Loss after one removal |
| Stopping a removed member | **No loss** (4 members; 5, run once). It was needed until the rules allowed for members that run on |
| An empty disk is not present | **No loss** (4 or 5 members): an empty disk starts no member, so it never votes |
| Changing voters only when the last change is saved | **No loss** (4 or 5 members, 2 changes). Records still wait for a settled roster; longer histories may need it |

## What the model found in the first rules

Each is a loss of an acknowledged record with one old disk. The name is that of the rule that closes it.

| Rule | Without it |
|---|---|
| `same_record` | Holders were counted by revision. A record commits on three, one goes back, the other three elect, and their next write has the same revision. The first writer counts them and acknowledges |
| `settled_first` | A holder is seen, goes back in time and resumes; then a smaller roster settles, and the old sighting makes three of four |
| `grown_settles` | A, B and C promote D while C lags, and A, B and D guard a record. The power fails, D stays dead, B returns from before the promotion. B and C are a majority of the old three. This needs no tight timing |
| `lasting_roster` | A disk whose last entry is a change of voters counts as current, yet its member may campaign under the previous voters |

All four are now in the code. The last two matter with four members; five lost nothing with both removed (2 changes,
1,358,551 states). The commit model found one fault, `later_ignored`: a deposed coordinator that heard of a version
opened after its term told the writer "outcome unknown", which ended a healthy version.

A wrong guess: the first cure for `grown_settles` was to resume an old disk only beside newer ones. It still lost the
record, and it left a healthy cluster without a leader after a power cut.

## Removed members that run on

The first searches assumed that a removed member's keeper hears of the removal before its etcd meets a node that knows.
Without that assumption, two changes of five voters or three of four lost a record. It is now gone from the model. Each
cure exposed the next hole, and two of them needed no such member, only bounds that had not been searched.

| Rule | Without it |
|---|---|
| `removed_stopped` | Five voters lose X, a record is guarded by three of four, and they lose Y. Of the last three, one lags and one goes back. Both are needed, so both resume, and with X they are three of the five |
| `shown_settles` | The same with one removal, if a holder's disk does not show it yet and so ranks no higher than the two. The model had hidden this: it broke ties in its sorted order of nodes, which put holders first. It now takes the worst order |
| `departures` | Four voters promote Y and remove it. A disk from before has the same voters and passes for current, yet can vote among the five. The model told rosters apart by number, and the code by their voters |
| `noted_promotion` | Four promote Y, three of the five take a record, and they remove a voter. The writer counts three of the settled four and three of the listed four, but the keepers still resume under the five |
| `regrown_settles` | Three voters grow to five while C lags. The five settle without C, which with one old disk is a majority of the three |

With `shown_settles`, `settled_first` alone can be removed with no loss in these bounds. It stays.

## Limits of the rules

- **Progress after a lost promotion.** If a promotion from three to four has not settled, a laggard and an old disk may
  elect under the three. No acknowledged record is lost, but after another power cut the three that resume may be unable
  to elect (`restart_elects`, with `MEMBERS=4 FOUNDERS=3 CHANGES=3`), and `cairn recover` is needed.
- **The floor is a number.** With two bad disks, another record can take the lost one's revision and hide the loss.
- **Two voters** and an old disk may never elect. The restart promise excuses that.

## Limits of the models

- They are written from the code by reading it. Nothing checks that the two stay alike.
- An election and its first commit are one step, so entries on a minority and two leaders in one term are left out.
  A learner is added, caught up and promoted in one step. Reports are fresh, and saves succeed.
- A keeper that knows a roster knows all departures before it. The code spreads them: a roster counts as saved only on G
  nodes that have them all, and any G of the next roster include two of those. That step is reasoned, not searched.
- Founding, recovery, the archive's part of rule 3, shards, room and a restart's pick are not modelled. A version has
  one rank, and the floor is known to all.

## Making the searches fit

| Step | Before | After |
|---|---|---|
| Drop a stray request once it can never land; search the reader apart | over 1,434,886 states | 134,319 |
| Let three writers' deposed coordinator die (two writers' runs on) | over 1,290,235 with 2 terms | 298,368 with 3 |
| Enumerate only sets of nodes that can act | 74 transitions a state (4 members) | 23 |

Members stop only in the step that lets another resume, and nodes are sorted, since no rule depends on their numbers.
