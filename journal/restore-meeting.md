# The ranks of a restore meet

## The problem

Ranks could restore in turn: one that was alone did the shares of the absent, and a [record](restore-record.md) told a late one to write nothing.
But a late rank cannot be told from one that is going back, nor a slow one from one that was refused. Each guess had a script that defeated it:

| Script | The guess |
|---|---|
| `going-back-restores-nothing` | A rank that finds a fresh record is late, so its own writes since then stay |
| `first-rank-restores-half-a-host` | A host that has as many ranks as before has the same ones |
| `refused-rank-of-a-restore-fences-the-job` | A rank that has not started within 5 s will not object |
| `restore-in-turn-refused-after-a-failure`, `half-run-restore-aborts-a-fresh-start`, `lone-retry-of-a-restore-aborts-saves` | Ranks that have called equally often are in one try |

## The rule

`restore` goes on only when all its ranks are inside it. They meet twice at the coordinator.

| Option | Verdict |
|---|---|
| One meeting, after each rank's check | A rank would check a shared folder that another still writes, and against a version that the others may not get |
| One meeting, before the checks | A refusal in one rank would come after the take-over, and after other ranks had replaced their files |
| **Two: agree on the version, check, then bring any objection** | Chosen. Only the second aborts versions or takes the run. If the old owner has committed in between, the ranks check that version and meet once more |
| A third, at the end | It would replace the record, and let ranks with folders of their own fail together. But its deadline is fixed, whereas a restore may take hours while it makes progress. An archive alone would still need the record |

The second meeting's ID names the staging folder. So no restore ever finds an earlier one's under its own name, and all that told them apart is gone:
rounds, the ages of records, doing the shares of the absent, and the sockets by which a host's ranks showed that they were idle.
A token can also be used again after a failure, with no higher attempt.

## With an archive alone

| Option | Verdict |
|---|---|
| Refuse several ranks | It is how a large tree comes back when the cluster has gone |
| Let the first rank do it all | One host's link for the whole tree |
| Keep the rules for late ranks there | All the code stays, and so do the wrong answers |
| **Meet in the folder** | Chosen, in 70 lines. The first rank makes a staging folder with a random name, and the others sign in. One symbolic link, which only one rank can create, says either "go" or "called off" |

A rank joins no folder whose verdict was there before it came, so a killed restore's is never taken for its own.
At first a folder was simply removed when its meeting was called off. In one test run of four, a rank left its verdict during the removal, and the mark stayed. It is now renamed first.

## What it costs

- A forgotten `--per host` used to give each host a whole copy, 2 s late. Now each waits out the deadline, exits 6 and names the flag.
- A rank that dies after the second meeting fails the others at the deadline. Nobody does its share.

## What a tester (a model) found

**Ranks that were frozen after the second meeting** woke, replaced what a later launch had restored and written, and exited 0. One such rank of a shared folder
marked it incomplete, so that the later launch could not save. The staging folder protects later work only once it exists.

| Option | Verdict |
|---|---|
| Mark the folder before the meeting | A refused restore would change files |
| Ask the coordinator whether the ticket is still the latest | A later launch has another token, and may not restore at all |
| Compare the folder's own time | Misses writes in place and in subfolders, and the mark itself changes it |
| **After marking, compare the files with what the check saw** | Chosen: inodes and change times, extra names and other restores' marks. Any difference calls the restore off, and takes its mark away |

Ranks that share a folder divide its files, so this is two more looks at each file, not at each file by each rank. A lone restore has no such gap: it is like one that began later.

**A restore that was called off could still mark the folder.** One rank saw the change and took the staging folder away. A later one, whose own files were unchanged,
made it anew, waited out the deadline and exited 6, and the next `save` was refused. The test had killed just that rank.

| Option | Verdict |
|---|---|
| Every rank compares all files | Ranks times files, and a new name may have gone again |
| Take the mark away at the deadline if a rank never came | The late rank still waits that long, with the folder marked |
| Rename the staging folder, with its failure, to the record's name | A waiting rank takes that name for success. A true record may hold a failure too, from a rank that gave up during the last step |
| **Leave a notice under a name of its own, then take the staging folder away** | Chosen. A rank looks for it after it has made or joined the staging folder, so it cannot miss it. The name begins as a record's does: `save` leaves it out, and the last rank or a later restore removes it |

**A take-over could fence the owner and then be refused.** If the owner committed during the checks, the second meeting took the run, and only then was the new version
checked against the folder. The claim now names the version that was checked, and takes nothing if the restart point is another. The ranks then begin again, until the deadline.
So a job that commits faster than a folder can be checked is taken over only by a version's ID. Taking the run all the same after some rounds would have kept the wrong answer.

Left as they are: a refusal with `--archive` may leave an empty DIR, which another rank may be waiting in; and no host can see what another has open.

## A job's own output file

A job that restored the folder with its output file printed into a deleted file from then on.

| Option | Verdict |
|---|---|
| Compare with the command's own output | Under `srun` that is a pipe. The script and `srun` hold the file |
| A lease, as `save` uses | Says nothing on Lustre or NFS, where such files lie |
| Leave open files in place | A program that still writes its state would get a mix of two versions, and exit 0 |
| **Refuse, by the descriptors in `/proc`** | Chosen. One rank on the script's host is enough, as one refusal refuses all. Only files with a restored file's name are looked at, so a file system that hangs elsewhere does no harm |

## Times

400 files of 20 kB, four nodes and all ranks on one machine of 32 cores, whose load was about 40. Medians of 7, in seconds; single runs were up to three times as long.

| Ranks | Into a new folder, 0.4.0 | Now | Over the same files, 0.4.0 | Now |
|---|---|---|---|---|
| 1 | 0.11 | 0.10 | 0.22 | 0.28 |
| 8 | 0.17 | 0.13 | 0.21 | 0.32 |
| 64 | 0.46 | 0.38 | 0.42 | 0.76 |

The meetings cost nothing that shows. The rest is the look at `/proc`, which is made only if
something is replaced. The user was root, and saw some 6,000 descriptors.

## Rules that the user's manual leaves out

1. They meet, and get one version. `restart` is the newest fit one, and `newest` is refused if it is unfit.
2. Each checks its folder, and they meet again. The job's unfinished versions are then aborted. The run is claimed only with `--take-over`, so a restore under another token is safe beside a running job. If `restart` has become another version by then, a take-over checks that one first; it exits 7 if the job outruns it until `--deadline`.
3. They write. A rank exits 0 only when the folder that it sees is complete, and rank 0 prints the ID, or with `--json` all that `ls` knows of the version.

| If | The ranks exit | Files |
|---|---|---|
| A rank does not come within `--deadline` | 7 | None changes, and no run is taken over |
| One is refused, or fails its check | That one with its own code, and the others 7 with its reason | Likewise |
| They differ on the version or on `--per` | 2 | Likewise |
| A rank is held up after they have met, and finds that its files have changed meanwhile | All that share its folder, with 7 | None changes in that folder |
| One fails while it writes | All that share its folder, with its code | That folder is incomplete. Other folders are restored |
| One dies, or none makes progress for `--deadline` | All that share its folder, with 6 | Likewise |

After any of these, run it again in all ranks. The same token and attempt will do.

With `--archive` there is no coordinator, so the ranks that share a folder meet in it. DIR counts as incomplete while they do, and may be left newly created or with a new time. Other folders are not waited for, and
with `--per host` or `rank` the version must be an ID. `--per host` then needs a launcher that says how many ranks a host has.

Ranks learn that a restore has ended or is called off from `DIR/.cairn-restored-*`, which the last removes. It stays if a rank dies, or with `--per host` if the launcher does not count a host's ranks.
`save` leaves it out, and a later restore removes it.

Another user's incomplete folder is refused with exit code 7.
