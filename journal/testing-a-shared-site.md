# Testing steps, deletion and sharing

A tester (a model) who had not written them staged each doubt on local clusters.

## What failed

| Trial | Before | Mended by |
|---|---|---|
| `--keep-within 1h`, and a coordinator whose clock is 2 h fast | Versions a few seconds old were pruned | The nodes' median clock, where the coordinator's is over a minute from it |
| The same, 2 h slow | The next coordinator pruned what it had committed | The same clock for the records |
| A rule by age in a restored backup, by reading | It would prune all that the backup was restored for | Such a rule spares what a recovery has from the archive |
| The entries of a deletion are lost, and then the buffer | The old versions 3 and 4 followed the new run's 1 and 2, and 4 was the newest | Each record has its run's *life* |
| A `Store` opens a version, and the run is deleted and begun again, by reading | Its save would count as continuing the new run | Reports name the transaction that was opened |
| `rewind step:10`, then `mark step:10 unfit` | Only the copy was marked, so the original became the restart point | The command marks all of that step |
| Ten jobs of 48 MiB at once under a quota of 300 MiB, twice | 12 of 20 were refused | A leader under each quota: 0 of 20 |
| One user with many runs, a known miss | A share and a lane for each run | Shares by user first |
| Deleting a long run, a known miss | It filled every entry of the log | Other runs' versions go beside it |

An S3 archive hides the clock's fault, as it refuses that node's requests. The trial needs a directory.

For the gap, falling IDs would have shown a new life with no new field, but not if the new run starts above the old one. A life ends only records of the
same or an earlier catalog, since a later one may have gone on with the old run from a backup.

With a leader under a quota, a version that yields can hold the buffer's room that the leader needs. So it is now the first to go in such a deadlock.

Weighting each run by one over its user's count of runs is simpler than two levels, but a user's hundred tiny runs would then starve that user's one middling run.

## What held

- A buffer of 400 MiB full of one run, with the drain held, and 40 small runs: 23 fitted in the overdraft. One node then lost its disk and another died. All 40 saved in the end, and every version read back.
- A coordinator paused, and the next killed, while a small run drained beside a large one: 174 MiB took 29 s at 8 MB/s.
- The loss of the catalog in a deletion that the archive had yet to hear of: the run came back whole.
- `recover --older-archive` on a backup from before a deletion and a revocation: both held.
- The sample of 0.4.0 took `du`, `log`, `quota`, `rewind` and `rm`, and no pack was left.
- Names with escapes and bytes that are not UTF-8 stayed text.
- Under Slurm, the example script met a real time limit of a minute with a chained job, and a warning with a requeue.

## What stays

- To go back to a backup with empty folders revives credentials that were revoked since. Nothing that is left knows of that.
- `rm` cannot see a batch script that is between two commands. To refuse while its next save is due would refuse most finished runs too, for up to hours. The question now says who saved last, and when.
