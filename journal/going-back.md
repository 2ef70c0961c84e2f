# Going back to a good version

## The problem

Every example used the step as the ID. After a user marked the newest version unfit, the job restarted from an earlier
step and was refused as out of order on every launch. The two shell examples avoided that with `cairn newest` plus one, which
is safe only while a single process does the counting. Retention, `--base` and `restore newest` ignored the mark, and "every
version is unfit" gave exit 3, on which scripts start afresh.

Only the chosen designs were built, and none was timed.

## The next ID

| Option | Verdict |
|---|---|
| Each rank asks for the newest and adds one | Wrong with `commit_async`, where the newest depends on when a rank asks. Before the claim, the last job may still commit |
| A rank joins its job's open version, or opens one | After an abort, a rank that is one version late puts old data into the new version |
| The catalog stores an ID for each job and call number | A catalog write for each version, and a command has no call number |
| **Claim the run, then derive the ID from records that exist** | Chosen |

The ID is one above the higher of two numbers: the highest that the run ever committed, lost and pruned ones included, and the highest
that this rank has begun through its `Store`. After the claim only this job commits, and it commits nothing that a rank has not begun, so all
ranks get one answer whenever they ask. Nothing is stored, so a failover or a repeated question changes nothing. It costs each rank one
question for each version.

A command remembers nothing, so under a reused token it cannot tell an aborted attempt of its own from its predecessor's. The step
decides: an attempt with another step is passed over, and one with the same step, or none, aborts the asker as it would with an explicit ID.

The first sketch stopped there, and it could mix two steps: a rank whose call failed would fill in the open version with its next
checkpoint. So the step is also an agreed fact.

Without a step, the count of calls was the agreed fact at first (76b5d13). That was wrong: a command's count is always one, and a rank of a
program that skips a call altogether has the count of the checkpoint that it skipped. Nothing but the step names a checkpoint, so several ranks must give it.

## The fit line

- **All unfit** is `Refused`, exit 7. A new code would have needed new handling in every program; an existing one stops them all.
- **Keep-last** counts fit versions, and keeps the unfit ones among them. Deleting those would have made a mark, which can be taken
  back, into a deletion under a standing rule, and an upgrade would have deleted what the old release kept.
- **A mark goes to the heirs,** in the coordinator, since a library call cannot print a notice. An heir that is still open commits as unfit. Aborting it would lose data.
- **Several ranks that are refused an unfit base leave an aborted attempt.** At first the refusal left no trace. When the mark was taken back between two ranks,
  the later one waited for its deadline, in 37 of 37,500 simulated seeds. A list of refused ranks in memory would not outlive a failover. The price is that
  this refusal claims the run, and a retry needs a higher attempt. A missing base and the limit on open versions still leave no trace, since released programs may simply try again.
- **`put` refuses an unfit base, and `save` leaves it out and says so.** A save holds exactly the folder, so refusing would only cost a checkpoint.

## A new retention rule

A refusal with a consent flag needed a new argument in four languages, and would have stopped programs that set their rule when they start. Instead
a narrower rule applies only to later versions, and `prune` is the consent. A run's first rule still applies to all of it.

## Looking without claiming

`restore restart` claimed the run because the claim was what held ranks to one version. Now the catalog remembers which version the first rank of each
job and attempt got, for a run's last 64 such jobs. The first save claims the run. If that version has become unfit, or the first rank asks again
after a newer commit, the answer is a refusal, never a second version.

The version is not spared from prunes, since nothing says when the readers are done. A restore that loses its version exits 6, not 3.
A commit that the last job had in flight may now land after the restore. It is a whole version, and the new job's go above it.

## Recovery

A new catalog cannot know what the archive had yet to receive. Surviving nodes testify to unpersisted versions, but not to marks on persisted ones.
So every rebuilt catalog reports its count of lost versions as a lower bound, and says what else may be gone.
