# The store never chooses a parent

## The problem

Up to 0.6.0 the store worked out which version a save continues. It ranked a job's reads, dated them, knew folders by a digest of their paths, fell back on
steps and bases, and found a batch script among a command's ancestors. Retention then spared whatever a wrong guess would have cost. Each patch
([the seven rules](history-rules.md), and nine files in `bugs/`) left a script whose requests equal those of a correct one. Eight such bugs were listed, two of them losses.
In 90 random scripts of two jobs, 0.6.0 gave 139 wrong parents.

The cause is one: the store sees what a job reads, and never which read became its state.

## The rule

A job's sources are its last save and all that it has restored since, or else what it has read. A save passes only if every source is the restart point, so no choice is left.
Otherwise the job says what it means: `--from`, `--look`, `--note`, `trust`, `branch` or `afresh`. [The guide](../docs/guides/going-back.md#one-history) has it in full.

| Bug | What had been inferred | Now |
|---|---|---|
| A fresh start in a run without steps | That a stepless save needs no proof | It needs a source |
| A requeued PBS job's ranks | That an origin with no mark matches any start | Only an origin that names one start ties tokens together |
| A first job undoes a rewind | That a restore outranks the abandoned save | Both are sources |
| A renamed folder | That a path is a folder | Every restore is a source |
| A stepless `put`, and a note before a save | That a `put` on a base is a note, and a note a state | `--note` says so, and is no source |
| A branch after several reads | Their rank | `--from` |
| Ranks that nothing marks | That a lone `put` is whole, unless ssh or an overlap shows otherwise | It gives its count |

## Options

Only a trial patch and the final design were built. The others were judged on cases.

| Option | Outcome |
|---|---|
| A stamp in the folder | It survives `rm -rf out/*`, and so blesses a fresh start. It fails `put`, read-only folders and a folder for each checkpoint, and goes stale after an unknown outcome |
| Epochs that rise with each rewind | They miss fresh starts and wrong branches |
| `--from` always | Exact, but it rewrites every script |
| Counting every `get` | Readers in the allocation would stop the solver |
| The trial: the rule, and a variable that each script exports to name itself | No wrong parent in the 90 scripts, whose refusals of correct saves rose from 7 to 178. Of 23 correct scripts it refused 9 until each got a flag, and every shell script needed the variable |
| The rule, with what follows below | Chosen |

## Refusing less without guessing

**A command with no token belongs to the process that started it,** named by boot, namespace, ID and start time. The plain parent was not enough:

- Bash forks for `$(...)`, pipes and parentheses. The kernel flags a process that has forked and not exec'd, so such a parent stands for its shell.
- `timeout` and `time` stay as parents. One whose arguments end with the command's own is a wrapper. Comparing them as one string was wrong, as it took `sh -c` for one.
- An orphan would belong to init, with all other orphans. A child is in its parent's session or leads its own, so any other parent has adopted it.
- Bash turns into the last command of `-c`, and `exec` does so anywhere. Taking every process that has had children for a script fails for `(ls; cairn save)` and for shims. So such a command asks the store whether its own process is known as a job.

**A source with a higher step than the save's is ruled out,** since steps do not fall. So a job that has saved step 300, and restores 100, saves 150 with no `--from`.
An equal step stays in doubt: a job may save its state twice.

**An own ID outside a batch job** stands for `trust` until the run has gone back, and then an older save of the same script does not count either.
A script that mixes lone `put`s with launches under other tokens would otherwise be refused, and the store sees the same in it as in two rival scripts.

**A job's own `rewind` does not reset its sources.** That was considered, as it would save a flag in a shell. But a loop in the background of that shell is the same job, and one restore for a plot would let it undo the rewind.

**Slurm before 23.02 cannot be tied together after a requeue.** A first start inherits the count of the job that submitted it, and no variable of a task tells the starts apart. Step numbers start again, but a fresh start can pass the old ones. Such scripts give a token.

**A note is a copy with further keys.** It reuses all that a `rewind`'s copy has: it is no job's save, it stands for its original, and they count once among the last versions. It may not replace a key, or it would be the stepless `put` again.

## What the rule still accepts

- A job that reads the restart point and then ignores it, unless its step falls. In the trial's scripts, 35 such fresh starts passed, as on 0.6.0.
- An older state that is fetched by `get` or `open` in mid-run.
- Two solvers that share one job and one run.
- A false `--from` or `trust`, or a token that is used again after a requeue.
- A fresh start outside batch jobs whose own IDs come from a clock.
- A job whose sources are the restart point and a later unfit version continues the restart point. That is the way to redo a step, and it abandons nothing fit.

A save is refused at its commit, and not at its start, only if things change meanwhile: a restore stays torn, or a version that it passes over is marked fit. 0.6.0 gave an own ID a false parent there.
Otherwise a refusal comes at the save, after the work. So the upgrade notes matter, and the message names the flag.

## The upgrade

Recorded reads are converted as the catalog is loaded: each that no later save of its job has outdated becomes a source. A restore into another folder, which 0.6.0 took for a look, now counts.
What `streak` and `other_sources` spared is pinned once, with a line in `cairn log`. Keeping the two computations would have kept the guesses in every prune for ever, with no way for the owner to end them.

## The model test

`tests/system/test_history_model.py` plays 40 random moves of two jobs, which are batch jobs, scripts with a token, or shells with none. The model predicts each exit code and parent.
It also knows which state each job truly holds, and demands that an accepted save continues it, and that `--from` then goes on.

In the trial, two ranks of one save once exited differently, and 39 reruns passed. Its output was not kept, and it has not come again in 160 scripts on a loaded machine.
Reading found one way, which a unit test now reproduces. Each rank waited half a second for news that the run's last command had exited, and was then refused. If the news came between two ranks' refusals,
the first exited 7, and the second opened the version and exited 4 at its deadline. A command with no open version is now waited for ten seconds. That this was the trial's failure is likely, and not proven.

## Two single bugs

**Only rank 0's attributes were kept.** Now every rank's are, and the lowest rank's value where several give a name. Aborting on a difference would break programs that give each rank's host name, as the manual allowed.

**Slurm 26.05 split a heterogeneous step.** The token held `srun`'s port, unless a daemon's title showed that the step had parts, and that title has changed. The port only stands in for the job's start time, so it is left out wherever Slurm gives that. This is imitated from Slurm's variables, and was not run on 26.05.

## What a tester (a model) tried

The tester started a restore and a save in 27 ways from bash, dash, zsh, make, xargs and Python, played about 30 cases of rewinds, notes, marks, prunes and own IDs, and raced 360 saves against notes.
`examples/minimal` ran unchanged across a note, a rewind and a mark.

**`sh -c` hid a restore.** Debian's dash stays as the parent of even a lone command, so each `os.system`, `shell=True` and quoted recipe of `make` was a job of its own.
Correct programs were refused, and one that restored step 100 that way, and saved directly, got step 300 as its parent. Such a shell now stands for its caller if its text begins with the child's program
and has no character that could start another command. That is what bash does by turning into the command. `xargs`, and `cd x && cairn save` under dash, are still jobs of their own: 4 of the 27 are refused.

**A note fences a script that has one token,** as any change of owner does: 114 of 120 saves were refused after the first note. With no token, all 120 passed.
Leaving the old owner unfenced was rejected, as a later take-over would then fence only the note's token. With the script's own token, the notes cost none of 60 saves with steps, and aborted 2 of 60 without. No save held wrong data.

**A note stays the restart point if a later step below it is marked fit again,** as any save would, and a prune may then take that step.

Not tried: real schedulers, the Python, C and Fortran calls, and failovers.

## A restore counts for all ancestors

Each wrapper that was not recognised hid a restore: `xargs`, `cd x && cairn restore`, a nested script. The script's next save then passed with the wrong parent. More cases could not end that, as a script and a wrapper are the same process tree.

So a restore names all processes above it, and is a source of each until that one saves or begins anew. A save by the restoring job itself drops it, so a shell that has run such scripts is not asked about them.
Only restores count: a nested `get` cannot bless a save, and an older one in mid-run was never a source.

The mirror case was a nested *save* under its own ID, which passed as a new job after its script had restored an older step. Such an ID now proves nothing if another version has been restored, under an ancestor of the same user, since the restart point committed.
That first ended at the session, and a tester (a model) passed it with `setsid`. With all ancestors, any user of the host could hold up such saves.

| Option for saves | Why not |
|---|---|
| A save belongs to the nearest ancestor that knows the run | That needs no command lines at all. But a script's second start would continue its first, which is the fresh start that lost data |
| An ancestor that has written no byte is a wrapper | It needs the kernel's accounting, misses `mmap`, and a script changes its job with its first `echo` |
| Drop the test for `sh -c` | Every second `os.system("cairn save ...")` would be refused under dash |

So the three tests for a wrapper stay, but decide only whether a save is refused. None can hide a restore.
What still does, as that tester showed, is a cut in the ancestry: a PID namespace, or `(restore &)`. Such a restore is what a colleague's plot in another container gives, or one in the background. To count it for the whole host would let those stop a solver.

**The folder is one more sign.** We had called that case beyond telling, but the colleague's plot goes to another folder. So the store keeps the last restore into each folder, by inode and birth time, until the run's next save. At first a restart ended that too, and a tester (a model) hid a restore with somebody else's.
If that is not the restart point, it is a source of a save of that folder. Unlike the stamp above it never blesses a save, so a folder that was emptied or copied over can only be refused, with `--from` to go on.
It needs no stored field, as a folder's entry is a job's with another origin. What is left is a cut ancestry together with a solver that reads one folder and writes another, which gives just the calls of that plot.
The tester also passed it with a restore into a folder inside or above the saved one, so each side now names the folders around its own. A `restore --archive` tells no cluster, and still passes.

**A note borrows the run.** The record keeps the job that had it as `lender`, unfenced, and whoever else takes the run fences both. That answers the objection above. A program that holds the run, or has a version open, is fenced as before.

## Restores that tell no cluster

Between two `cairn job`s, `cairn restore --archive` of an older step was followed by a save that continued the newer one. The same script had done both, so this was never beyond telling. A restore with a credential that may only read had the same hole.

The options were judged on cases, and only the last was built.

| Option | Why not |
|---|---|
| A note in the archive | Readers often cannot write there. A site's cluster would have to read it before each save, and cannot in an outage |
| The restore starts a buffer, as `mark --archive` does | It needs to write, and works only on a job's archive |
| The restore tells the cluster of `CAIRN_CONFIG` | Between jobs there is none |
| A stamp on the folder | It misses a solver that reads one folder and writes another, and many shared file systems have no attributes |
| **A note under the user's home, with the very message that the cluster would have got** | Chosen. The store gains no rule |

The user's next restore, restart or save of that run delivers the notes first, so their order among that user's calls is kept. A note names its version by the transaction's random ID, so another cluster's run of the same name leaves it alone.

- **A first note is written before any file changes.** If that fails, so does the restore, unless it has `--look`. It stays if the restore fails, or if ranks have folders of their own, since nothing shows that all have finished. Such a note can cause a refusal, and never blesses a save.
- **Only the first rank to come is judged,** so all ranks look before their first save, unless they have met. In a meeting only rank 0 looks. A program does not look again at its saves, as a home that hangs or is mounted on demand would be in each stall.

**Orphans.** The proof above was too strong: an orphan keeps its process group. Its restore now counts for that group's saves, as one into their folder would. The session was rejected, since two scripts under `nohup` share it, and the one's plots would stop the other's solver after a logout.

**The model test** now plays restores from the archive, in a container, by an orphan and under another token. Writing its oracle showed one more wrong parent: a hidden restore of the restart point raised no doubt, so `--history branch` went back to the job's older save. It now does. Of the test's 8 seeds, 2 fail on the code from before.

**What is left.**

| Case | Can anything tell? |
|---|---|
| A restore without the save's token, into another folder, from another host, container or process group | No. With the solver reading that folder or not, every call is the same, and in the second case it is a plot that must stop no solver. A test shows it |
| A container whose first process adopts an orphan of its own group | No. It looks like that process's child |
| A hidden restore, then another job's save, then a branch | It could, but the store forgets folders at each save, or a solver that takes turns between two would be refused |
| `--archive` under another home, or beside a running program | It could, with a stamp or a look in each stall. This is a limit, and no proof |

**Delivery was not idempotent,** as a tester (a model) showed. A home that the save could not write had every later save refused, and in 2 of 6 saves of 24 ranks a late rank delivered a note again after the version had opened.
Dates would need the hosts' clocks to agree. So each note has a random ID, and the store remembers the last 1,024 in entries of the kind that it has for readers.
Notes of another archive's run of the same name cost each rank a request apiece at each save. A list beside them now says which the last cluster did not know.
