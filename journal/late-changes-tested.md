# A test of the last changes before 0.7.0

A tester (a model) read each change, and tried it with real processes on one busy machine. It found two wrong refusals, which are fixed, and one way to prune a whole checkpoint away, which stays.

## Notes of restores from an archive

These are [the notes](never-choose-a-parent.md) that `restore --archive` leaves under the user's home.

| Find | What became of it |
|---|---|
| With a home that is read-only where the job runs, a note was delivered at every save, and all but the first were refused | Fixed: the store counts a note once. Five jobs in a row and a restart of all nodes then passed |
| Of 24 ranks, a slow one delivered the note after the version had opened. The next save was refused in 2 of 6 tries | Fixed by the same rule: 0 of 30 |
| With no notes, each rank of a `cairn save` forced a look at every folder of the path | It makes 4 to 7 calls, of which one is forced. That is still 4,000 to 7,000 for 1,000 ranks |
| 300 notes of another archive with the same run name cost each rank 300 reads and 300 requests at every save | Only a cluster's first save pays. With 60 notes, the calls on the home went from 70 to 7 |
| A note counts from its delivery. If a save under another home has come between, the next is refused once | It stays |
| By reading, a home that hangs holds up every `cairn save`, and a program's first restart or save | It stays |

These did what the manual says: the README's first try twice, chains of jobs with a restore between them, several `cairn job` in one batch job, a full home, a missing one, a damaged note, and a note of a pruned version.
No save got a wrong parent. The cases of orphans and containers were only read, and no home was on NFS.

## Prunes under `--self-contained`

Nine jobs of LAMMPS on 1 to 4 ranks ran under `--keep-last 1`, with checkpoints every step or every twentieth. Six scripted programs were pruned to one version, and two ran under a drain rule.
Spared versions form no chain: a program with more files in each checkpoint kept two.

One case lay outside [the proofs](exec-early-end.md). If the fourth checkpoint is the first with a part after the sign, the job exits 4, but that half stays fit, and `--keep-last 1` leaves only it.
Always sparing the version before would keep a whole one, so this is a choice, and the manual now states it.

## Meetings, founding, repair and crowded hosts

None of these found a fault. Every read was compared with what had been written.

| Change | Tried |
|---|---|
| [Joined requests for a meeting](restart-meeting.md) | 140 restarts of 36 ranks on 4 nodes, with timeouts of 3 or 25 s: a killed or paused coordinator, node or rank, an absent rank, a rival, and a twin with the same token. All who went on got the newest version |
| The same, in commands | Ten kinds of restore on 34 ranks: two credentials, a reader's, a revoked one, an objection, and calls that differ. Each gave the exit codes that it gave before the change |
| The same, under `exec` | Three jobs of LAMMPS on 32 ranks, two with a killed coordinator. Their files were those of plain runs |
| A job's catalog on three of five hosts | 32 jobs in 8 chains, on 5 to 9 hosts. Two of the first five were killed or stopped as the nodes started, and some came back. Six jobs were then killed outright |
| Repair with second slots | 14 commits with three parity shards on 10 to 13 nodes, with two or three dead and one paused. Two more died straight after the commit |
| Hung disks | 12 faults of the harness with three parity shards, under 424 commits |
| Teams of proxies | 164 restarts of 16 ranks on 1 to 4 cores. In at least 36, proxies were killed or paused while ranks read. One that stayed paused cost the others up to 6 s, and once 12 s |
| Turns that last until a segment is stored | 34 versions of such ranks, most with a killed or paused node or six paused ranks, and 10 faults of the harness. With a paused node, 32 ranks on one core took 1.1 to 1.8 s, against 1.3 to 1.7 before |

The second look for a successor's sign, and the coordinator's doubt of its own link, were only read. Nothing here ran under a sanitizer, or on capped links but for the harness's.

## Changed tests

The old tests that these changes rewrote are as strict as before. So are those that now choose victims that share a segment, or delete folders under running nodes.
