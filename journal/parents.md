# A version records the one that it continues

## The problem

A tester (a model) went back from step 100 to 60 with `branch`, and saved 70 and 80. `history` gave 90, 100, 70, 80 with no mark. `--keep-last 3`
would have kept 100 and deleted 60. With 70 and 80 unfit, the job restarted from 100. The store ordered versions only by ID, so it could not know better.

Only the chosen design was built, and nothing was timed. The other options were judged on cases, most of which are in `tests/unit/commit/line_test.cpp`.

## How the line is stored

| Option | Verdict |
|---|---|
| Mark the abandoned versions when a branch commits | A write for each, which is not atomic with the commit. If the branch is lost with the buffer, the archive may have the marks and not their cause |
| Only a parent in each record | Each restart and each pass of a rule walks every version that ever committed, pruned ones included. One record that a purge of the log takes cuts the line |
| The newest record lists all abandoned ranges | Needs no other record, but a run that goes back often stores a quadratic amount |
| **A parent, and the last fork on the record's line** | Chosen. The walk takes a step for each fork, and any record of a stretch leads to the stretch before |

Being abandoned is derived from the newest readable version, and never stored. So a failover, `recover` and a reader of the archive needed no code: they all
load records into a `Ledger`. A lost branch puts the run back on its old line, which is also all that the archive alone can know. The simulator's oracle walks
parents where the coordinator walks forks; in 1,500 seeds they agreed on 12,675 restarts, with 504 versions abandoned.

## Who the parent is

The store does not see where a job's bytes come from. A parent that is too early lets a rule delete good versions, and one that is too late only leaves things as they
were. So a fit version is abandoned only on the user's word, or on two signs together: a read of an older version, and a step that falls.

| Option | Verdict |
|---|---|
| Whatever the job read last | A job that opens an old version for a plot would abandon all since |
| The base | Differential checkpoints all name the last full one. It counts only with `branch`, where it gives a way back in one command |
| Only the step | Wrong for a job that goes back to 60 and next saves 90. It is the last resort, as after a `restore` with no token: a version with a step as high is surely left |
| A new option that names the parent | Exact, but a new argument in five interfaces, and released scripts that say `branch` would still need a rule |
| Skipping unfit versions abandons nothing | Marking and launching again is the usual way back, and `history` would still mix the two tries |

The first sketch chose the parent at the commit. By then a batch job may have restored something else, and a version that follows an aborted branch has lost its reason.
Choosing it only at the opening fails too: a job may open 7 before 6, and 7 would abandon 6. So the opening records whether and where the version goes back, and the
commit fills in the rest.

The check for one history compared IDs: a job that had read "the restart point or a later version" passed. An abandoned version can be later, so a job could have
restored the old step 100 and saved on top of the new line. Only versions on the line count now.

## What a rule may delete

| Abandoned versions under `--keep-last N` | Verdict |
|---|---|
| Go at once | One `branch` left in a script, and a standing rule deletes the real run as soon as one version is persisted. So would a relaunch the versions that blew up, before anyone has looked at them |
| Stay as unfit ones do, while an older fit one is among the last | A job that branches from version 1 again and again never has N on its line, so nothing is ever deleted |
| Unfit ones stay and fit ones go | Marking an abandoned version fit would delete it |
| **`prune` takes them; a standing rule waits until N fit versions have followed** | Chosen. `prune` has a dry run and is the user's word, as it already is for a narrower rule |

So a standing rule's last N are those of the line together with those that 0.4.0 kept, and cost at most N more versions for a while. A stored rule then needs its flag only
for `--keep-every`, which now drops an abandoned multiple once the line has that step. Setting the rule again is not counted as narrowing it: programs set theirs at each
start, and the versions of that moment would have stayed for ever.

## What it costs

Steps now mean order wherever a save says `branch`. A recorded check whose loads gave `branch` and a random step to every save had most of its versions abandoned.

## What a second look found

A tester (a model) read the rules against the code. Each of these but the last failed as a test before its fix.

| Case | What happened | Now |
|---|---|---|
| A program says `branch` at every save, as 0.4.0 allowed, and opens an old version for a plot | Each save abandoned all since that version | An `open` is only a look if the job had the restart point and the step rises. Ignoring every `open` was rejected: it is a program's only way to an older version |
| One `Store` restarts, and then saves with `branch` under a new token each time | Each save continued the restart, since only the token's own saves outdated a read | So do the `Store`'s |
| A fresh start is marked unfit; a job restores the real run's last version and saves | It had no parent, so the real run stayed abandoned | With no restart point, any version that it read counts |
| `put --base 3 --step 100 --history branch` in a job that had saved or restored a lower step | The copy continued that version, and its base was abandoned | A base with the same step comes first |
| A job restores step 60, opens step 100 to compare, and saves 90 | The `open` hid the restore, and the step chose 80 | Each read is judged by itself |
| Two ranks have opened different versions | The parent depended on which joined first | The lowest rank overrules, also without `branch` |
| A branch is aborted, and the job's next open version takes its place | No rule spared the version that it goes back to | Rules and the commit ask one function |
| 50,000 forks on one line | Each lookup walked them all | The walk stops where the question is answered: 100,001 saves, each with a question, take 0.4 s |

The recorded check, once it compared every listing with the parents, found one more in 49 faults. A listing asks again about an unpersisted version that the buffer
does not hold whole, as on an evicted base, and the second answer had no `abandoned`. The listing now keeps that from the first.

The look has a price. A program that opens an older version, goes on from it, and next saves a step above the newest, abandons nothing. That errs on the late side.

The simulator's oracle let a commit abandon any version that had ever been unfit. It now demands that the version was unfit as the job began one.
A wrong guess was that a purge of the log could bring an abandoned line back, by taking the record of a pruned version that a fork went back to. On real
processes, the archive alone refuses to name a restart point while its log has a gap, and the mend repeats pruned records too.

## History of a misspelt array

The command fails if no version has the cell. The libraries fail only if none has the array, since a program that follows a point through a refined mesh
expects cells that a level never covers. An empty range is no error there, so that a reader can poll for new versions.

## Since 0.6.0

[Seven rules](history-rules.md) have replaced the choice of the parent that is described above. "Two signs together" was a wrong guess: a sweep of cases from one initial state shows both.

The line changes when the version commits. If it is aborted, a later version that the job has open takes its place. If it is lost, with all
after it, the run is on its former line again. A version of release 0.4.0 or earlier continues the one before it.
