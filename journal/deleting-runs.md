# Deleting a run

## The problem

No command deleted a finished run. A tester (a model) saved an empty version and pruned, after which `restore restart` exited 0 with nothing.
A prune spares the newest version, and much rests on that: IDs only rise, the line is walked by ID, and a recovery keeps one record for each run and ID.

## Options

These were weighed by reading the code. Only the last was built.

| Option | Why not |
|---|---|
| Prune all, and let IDs go on rising | A script that counts from 1 cannot use the name again. If lower IDs are allowed, a recovery prefers the old pruned record to a new commit of that ID, and drops an acknowledged version |
| One tombstone: "all of this run's first life is gone" | It is atomic, but deletes by rule. If a cluster goes on from a backup without the tombstone, and meets it again later, it takes versions that nobody deleted |
| Prune and rename in one revision | A recovery forgets a prune that the log lacks, and would revive the version under the hidden name. For one that was already swept, it would revive a record with no data |
| Prune, wait for the log, rename, wait for the log | Built. Each deleted byte belongs to a record that the log shows as pruned, as before. It costs one more revision of each record |

## What else it took

- Changes went to the log in the order of their random transaction IDs, 64 an entry. In a larger run, the archive's newest version would have gone backward. They now go in commit order.
- A sweep that began before the rename would have spared all data, as the packs' owner seemed to be of another run.
- The order names the run's last attempt, so a "yes" covers nothing that was saved after the question.
- The owner is not fenced: a script with a fixed token may start again. A new job fences it as usual.
- Unpersisted versions drain first. That wastes a drain, but no upload can land without a record that lists it.

On four local nodes of a busy machine, `rm` of 5,000 versions took 11.7 s and 158 entries of the log, and the last pack went 37 s later. As in a large prune, other runs' versions wait for those entries.

## Age

`--keep-within` goes by the coordinator's date, which no step of the host's clock moves within a term. Counting from the newest version was the other choice, but a finished run would then never shrink.

## Rules that the user's manual leaves out

`rm` is also refused if the run was written after its question was put.

`rm` returns once no recovery would bring the data back. If it is interrupted after the run has vanished, the cluster finishes, and refuses jobs until then.
The name then makes a new run, whose IDs start again. Its log still says who deleted the old one, and fenced tokens stay fenced.

## A script between two commands

The store sees no process of such a job, so `rm` deleted its run. To refuse while the next save is due would also refuse the usual deletion, just after a job has ended.
Only the scheduler knows. So `rm` asks `squeue` about the Slurm job that saved last, and is refused if the same user's job of that ID is still there. Other schedulers remain a known issue, as we have none to test with.
