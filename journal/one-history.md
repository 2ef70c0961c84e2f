# A run has one history

## The problem

While applications chose IDs, a job that started afresh was refused as out of order. IDs from `next` removed that guard, and nothing
replaced it. On 0e16f1e, with Slurm imitated by its variables:

- A job saved steps 1,000 to 5,000 under `--keep-last 3`. A second started from nothing, and its steps 10 to 40 had the real run deleted within 3 s.
- Two jobs saved in turn, and all exited 0. Fencing works on tokens, and each `srun` has a new one.
- `--keep-every 1000` divided IDs, which `next` had made 1 to 11, so it kept nothing.

`tests/system/test_history.py` has these, and their variants. Nothing here was timed.

## Options

| Option | Verdict |
|---|---|
| Refuse a step below the newest fit one | Misses two jobs that save the same steps, and a fresh job that saves less often |
| Refuse an equal step too | Stops a job whose last checkpoint falls on its periodic one. Still misses steps 200, 250, 300, 350 from two jobs |
| Make the batch job the token | An aborted or dead `srun` would share a transaction's name with the next, and a look by `restore` would have to claim the run |
| `restore` leaves a file in the folder, which `save` reads | Only for those two commands. Programs that write each checkpoint to a new folder, or to two in turn, would be stopped |
| Name a shell by its session or parent process | `$(...)`, `timeout`, `ssh` and Hydra change those within one script, and two scripts from one terminal share them. A wrong guess stops a good job |
| **The coordinator knows which version each job has saved or read, and compares steps as well** | Chosen |

Neither half is enough. A job can restore and then start from nothing all the same, as when its program looks in another folder; only the step shows that.
The steps of two jobs can rise in turn; only their versions show that.

## Who a job is

A record has its *origin*: the batch job, or the process if the token is a `Store`'s own. Two parties are one job if their origins are equal, or if one has none and
their tokens are equal. The origin comes first because two copies of a script may both say `--job run1`. A rank's own versions count whatever their origin,
since one launch can span batch jobs. A version takes its origin from any rank that has one: ranks that `mpirun` starts through `ssh` have none, and
if one of them came first, the job would not know its own version at its next save.

What a job has saved is in the records, so it costs no write and comes back from the archive. What it has read is a list for each run, written once for each job and
restart point. `open` and `peek` do not write there: analysis jobs would push a real job out of the list. The `Store` remembers them instead, and says so when it begins.
The commands forget that before they begin, or `save --base restart` would excuse every job.

A command outside a batch job has no identity, so it says `trust`, and an equal step is refused. We considered letting any earlier `restore` excuse an equal step. Two
scripts that restore before each leg would then save every step twice for ever.

A batch job's ID can repeat after its scheduler is rebuilt. A fresh job with the ID of the run's last writer is then judged by its step alone.

## Where it is checked

In admission, in the step that opens the version. Only the owner commits, and a change of owner aborts what is open, so no other job's version can come between the check
and the commit. `begin_next` claims the run before it has an ID, so the claim carries the step and is checked too. Otherwise the refused job would first fence the good one, and both would stop.

`--take-over` is no consent: requeue scripts give it always. A job's own open version stands in for the restart point, or the second save after `branch` would be
refused or not by the timing of `commit_async`.

## Retention

`keep_every` divides the step, or the ID of a version with none. An unfit multiple stays until a later fit version has its step, so a mark is still no deletion. A stored rule
now says whether it counts steps. An old one keeps both kinds of multiple, and setting it again counts as narrowing it, so nothing that it kept goes without a `prune`.
`keep_last` still counts versions: counting distinct steps would never prune a program that gives a constant one.

## Names

Treating `melt/` as `melt` would have changed the meaning of stored names and of credentials' prefixes. So a new name is refused if its folded form is that of a run which the caller
may read. Folding leaves punctuation alone, as `dt-1` and `dt1` are two runs of a sweep. It does not normalise Unicode: that needs a library in every client, which must be isolated from its host.

## Ranks that skip a step

Two ranks with different steps could be given one ID, which aborted both; the rank that was ahead stayed ahead, and so lost every later version too. Now the second is told to ask again. A rank begins its
steps in order, so a step that one has passed can never be whole, and is aborted at once. Waiting for its deadline had also used up the next version's.

## Rules that the user's manual leaves out

Naming a version as a base is not reading it, and neither is a `get` or `read` of a version below the restart point.

The store remembers every job that has restored a run's restart point, and other reads for up to 1,024 jobs.

A step with neither `--job` nor `--history` exits 2. `trust` without a token compares only the steps.
