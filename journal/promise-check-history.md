# Checking recovery, lost packs, a run's history, ranks and exit codes

The five kinds of loss in 0.3.0 had all been found by reading, and none by random faults. So this check of their fixes, by someone
who wrote none of them, was a short campaign and then one staging on real processes for each doubt. It started at b39549f.

## The promises, and what checks them

| Promise | Checked by |
|---|---|
| P1 to P6 | The fault harness; [the map of its rules](promise-check-register.md) still holds |
| A recovery never replaces a catalog that has served since, and keeps the best records. A halted catalog deletes nothing. Disks and archives name their cluster | Stagings only. The harness runs no `recover` |
| "Persisted" means that the archive alone can give it | The harness reads every version from the archive alone, but deletes no pack. Stagings |
| A run has one history | The harness's `a_fresh_job_is_stopped`. Stagings for jobs in turn and for going back |
| No rank is guessed, and no token selects an older version | Stagings |
| Exit 0 means that all was done | Stagings, through the commands and Python; the installed tests for C and Fortran |

## The campaign

At b39549f, on a machine with a load average above 50.

| Seeds | Kinds | Faults | Versions acknowledged | Reads | Fresh jobs stopped | Violations |
|---|---|---|---|---|---|---|
| 107281, 107282 | The usual | 52 | 1,385 | 23,987 | 4,042 | 0 |
| 107283 | `storm`, `crash-all`, `outvote`, `purge-log`, `roll-back` | 14 | 1,591 | 14,694 | 2,673 | 0 |

With the fixes below, at 44dfd3e, seeds 221025 and 221026 had 24 kills, pauses, wipes, partitions, purges and crashes of all, with 1,292 versions and no violation.

The checker is no weaker than at 0e16f1e. A purge used to excuse nearly every answer of the archive alone; it now excuses only errors that name the gap,
and old versions missing from a listing. `keep_every` went from 5 to 50 because a step is ten times its ID, so the same versions are kept.
The load ignores "not found" from an erasure, but still expects the key to be gone.

## Doubts that were faults

Each has a test that fails at b39549f.

| Doubt | What happened | The rule now | Test |
|---|---|---|---|
| A node with an empty folder has the wrong archive `url` | It uploaded its share there. `persist` exited 0, and the right archive could not give the version | A node drains, checks and sweeps nothing until its archive has shown the cluster's name | `test_wrong_archive.py` |
| Another archive is mounted in the place of the right one for a while | The packs went there, and the log's entry into the right one when that was back. `persist` exited 0 | When the log answers again after a failure, every waiting version is drained again before it is published | The same |
| Packs are deleted while the log is away | The same. After a long outage the buffer is full, so the last copy would go at once | The same | The same |
| "Rank 5 of 8" is left over under `srun -n 4`, and the ancestors show no order | All four tasks of `restore --per rank` exited 0 with rank 5's files, or with none | Such a rank counts only where the store sees every rank arrive once, which a restore does not | `test_ranks.py` |
| A library commits a version with nothing in it | It became the restart point, with exit status 0 | Aborted in every language, unless `allow_empty` | `test_runs.py`, `base_test.cpp`, `versions.c`, `versions.f90` |
| A job restores an older version, is refused, and marks the later ones unfit as the message advises | It was refused again. With `trust` and no marks it saved on top of them, against the manual | A restore counts as the job's start, whichever version it is of | `test_history.py` |

Two options lost:

- Refusing every nesting of launchers that the ancestors do not show. That would also stop saves under `mpirun` in a container, which the store can check.
- Draining again at each failure of the log. If the right archive returns during the wait before the next try, the packs are still in the wrong one.

## Doubts that were none

| Doubt | Outcome |
|---|---|
| The tests of recovery and halting depart from the reported steps | Staged as reported, and right: a recovery killed 0, 0.2 and 1.5 s after its first write; members that return while the others are paused; three whole members with hanging notes; a recovery that outlives its command; a halt that waits 20 s; two old disks; deleted `-wal` files |
| A foreign folder passes in a cluster that has been recovered, or feeds a recovery | Its node exits 7 both times, and none of its runs, rules or credentials shows |
| A loss is found between two ranks of one `save --base` | They name different bases, so the version aborts. The next attempt sends everything. It costs one checkpoint |
| `cairn up` fails while a restart point is lost | It exits 0 after 5 s and names the version. `test_purge.py` had stopped checking that |
| The examples of 0.3.0 break | The minimal ones in C (also with its old header), C++, Fortran and Python save and restart unchanged. Those for MPI compile |
| Python reads into other types | Refused for NumPy, `array` and `ctypes` memory, half floats, complex numbers and the other byte order |
| A producer fails inside `--command` | Aborted, also for `false \| cat` and `false; echo x` |
| The README's commands, in a shell and in a batch job; `get` with a read-only credential there | None is refused |

## Left as they are

| Finding | Why |
|---|---|
| What the buffer keeps for a loss counts in status, but not in grants of room or in advice. A writer waits, or with `refuse` exits 5 after 6 s | The nodes already hold writers back for it. Counting it in grants would stop a version that fits, while nothing can drain |
| If what is kept can never be drained, and the next version does not fit beside it, that waits out its `room_wait` | Marking the kept version unfit ends it, as status says |
| An archive that is swapped and back between two uses of the log goes unnoticed until the next sample | The same as packs that are deleted just after the drain |
| `café` with a combining accent, and `CAFÉ`, are other runs than `café` | It takes a library for Unicode |
| `re 1 10` and `re 11 0` count as one name typed in two ways | The refusal is clear |
| `--exclude 'secrtes/*'` may match nothing | A pattern with a wildcard may |
| A plain shell that restores and saves the same step again is refused, unless both commands give one `--job` | Nothing else tells it from a second script |

## Changed tests

Every changed expectation since 0e16f1e was read. Those on an unfit `newest`, tokens that come again, erasures, links, excludes, gaps, types and exit statuses follow
the new rules, and most are stricter. These check less than before:

| Test | What is gone |
|---|---|
| `ErasesAsManyArraysAsAVersionCanName` | It erased 17,000 arrays, but now a base must have each, and holds about 4,000. It still spans several ranges |
| `bundle.sh` | It runs `ldd` on the programs and `libcairn.so`, not on each private library. That covers all that they load at the start |
| `AHandshakeMayBeginLate` | A silent stranger is no longer closed after 5 s, but after 30 s, which the next test checks |
| The simulator's oracle | A recovery may adopt a commit that was decided but not acknowledged, as an election may, and an owner that is already fenced. Both are sound. It could also adopt any decided prune, which is more than the code does. That excuse is gone again, and none of 30,000 seeds needs it |
| `two_ranks` in `versions.c` | It names the stranger's token, as an anonymous rank 0 of 1 may now share the one that holds its `Run` |

## A second check, after the speed work

Someone else took up what was left open, and read the changes for speed since b39549f.

### One node with a new archive

| Staging | Before |
|---|---|
| Its turn to publish comes while the real log is away | It wrote its entries into the new archive |
| It is the coordinator | It needed no outage. `persist` exited 0, and the real archive lacked the version |
| It founds the cluster | The cluster's log began in the wrong archive |
| It is a member of a catalog that a recovery has replaced | Its archive knew of no recovery, so the old catalog served and acknowledged a commit |

All four are in `test_wrong_archive.py`. A purge followed by `cairn init` looks the same to one node, so the nodes now decide together. Unless its archive names
the cluster, a node writes a probe there, which three nodes, and most that answer, must find. A node that cannot reach its archive says no.

| Option, by reasoning | Why not |
|---|---|
| Refuse if another node's archive names the cluster | In an outage none can say so, and at a founding none does |
| Compare the `url` alone | One path can be two file systems, and two paths one |
| A random first entry | Archives that earlier releases initialised have none |

With two such nodes of four, one version then took 50 s to persist. The nodes take tasks in turn, so a read of the log, a drain and a failed entry fell to the same three
every time. The node that has just read the log now writes the entry.

A copy of the archive names the cluster too. A node whose `url` led to one drained there, and `persist` exited 0 for a version that the original could not give.
So before its first task in the archive a node compares its `url` with the others', and needs the probe if most differ. Elections and recoveries do not, and one `url` may still lead to both.

### Seed 19491

The simulator was at fault. The archive was still down, and a node that has promised a recovery counts as silent until the archive has made that void. The other four served,
so the simulated operator never brought the archive back, and yet demanded full strength. It now does so for such a node, once the others serve, and the seed passes at 44dfd3e.
`AMemberThatPromisedAFailedRecoveryRejoinsOnceTheArchiveAnswers` is the script. Such a member keeps its seat meanwhile, even if there is a spare.
At 6261a5b none of the first 30,000 seeds failed even before that change.

### The changes for speed

| Doubt | Outcome |
|---|---|
| Repair now reads shards unverified, and checks their frames | **A fault.** No frame covers the padding. One bad bit there went into the rebuilt parity, and the version was lost with that shard and one more. The padding must now be zeros (`test_rebuilt_parity.py`) |
| The store acknowledges before a sync | No, by reading. Only wake-ups and the sizes of writes changed |
| A nonce is used twice | No, by reading. Each direction counts its records, a sealed record is kept until it is sent, and a new key starts a new count. A ticket is followed by a key exchange |
| A version is persisted too early | No, by reading. A first try skips only the look before the upload, and an entry's result still waits for its head |
| Borrowed memory changes between its checksum and its parity | The shard's node refuses it, and the commit fails. If that very shard is left out, the frame is later reported as damaged, never read wrongly. Not staged: it breaks the rule for borrowing |

Seeds 323770 to 323772 of the harness ran on f73a93b, with the fix for copies, at a load average near 200. They had 31 faults, 1,306 acknowledged versions, 9,480 reads and no violation.
The last had versions of 8 MB, and drew from wipes, lost disks, storms, purges and crashes of all.

The changed tests were read. `allow_empty` in the tests, the load client and the simulator restores the former default, and four tests check the new one.
`flight_limit_test.cpp` keeps the window's bounds, demands a full link besides, and follows the longer queue that is now allowed; its fastest link short of the bound is a third of the old.
The test of new TLS keys now has OpenSSL as its peer. The store's and the repair's counts follow their new rules, and are still exact.
