# Promises that the shorter manual had lost

The manual of 0.5.0 dropped 9 promises, stated 14 groups only in part, narrowed 29, and contradicted itself 18 times.
Each was looked up in the tests, tried on a local cluster, or read in the code. "Test" below means that a test of that name or subject exists and passes; its body was not read again. What holds is stated again, mostly as a clause.

## Dropped

| Promise | Evidence | Now |
|---|---|---|
| A writer that dies with its home and the coordinator is known a lease later | Test | Stated |
| Another rank count is refused, and the version goes on | Tried | Stated |
| Timeouts hold while a name server is silent | Test | Stated |
| Unknown packs are never deleted | Read | Stated, but for those that a whole log proves were never persisted |
| A second recovery keeps unpersisted versions | Test | Covered by "run it again" |
| `NoSuchBucket` and the like are refused at once | Tests, but none for 501 | Stated |
| Servers may ignore `Range`, or reject checksums | Tests | Stated. "Answer ranges correctly" had read as the opposite |
| A directory's files are synced, and unfinished ones go | Tests | Stated |
| Secrets reach no log or message | Tests | Stated |

## Stated in part

Tried on a cluster, and right: the ASCII log, the exit codes of `status`, archived times, zero strides, the messages for overlaps and gaps, a new DIR's mode, the private folder of extras, `watch` on a new run, checks before a `put` opens, and `py.typed`.
Read in the code: newer C structs, Fortran's reopened handles, the free sixteenth, completion's second, shards outside `disks`, both protocols in the refusal, and that installing removes and starts nothing. The others that were stated again have tests.

Not stated again, and not checked again: that other runs' commits stretch no limit, holds end in 30 s, deleted shard files are noticed in a second, several users may share `up`, `out` after Ctrl-C, and the figure for growth over 1,000 checkpoints.
A wildcard that matches nothing is no longer reported. It is the manual's way to name a file that may be absent.

## Narrowed

| Why | Which |
|---|---|
| Holds again | `stage` beside restarts; a stopped `put`'s command; Python's threads; `rm` and running batch jobs; late uploads; the free sixteenth; credentials after a recovery, which wait |
| Changed for safety, or with a feature, and in the changelog | Ranks meet in `restart` and `restore`; the line and what prunes do with it; no eviction in an outage, and its 8 s; `--keep-link`, `--skip-arrays`, `--per`, `--allow-pipe` and `--stopped`; blank folders; the wait after a restart of all; nested launchers; passing an unreadable version; gaps; a persisted version whose packs are lost |
| Open bugs in the README | Spilled keys; a nearly full version beside an absent node; a failover under a crowd; old hosts beside a copy |
| Left as 0.5.0 has them | A base that over 100,000 versions name keeps all its bytes, which costs room and loses nothing. `CAIRN_SYSTEM_TLS` asks for the very sharing that the promise excludes. The brief does not ask for the larger sizes |

## Contradictions

| No. | Settled as |
|---|---|
| X1, X2 | A C program need only be linked again. Its interface only grows, and the changelog names changes of meaning |
| X3, X10, X12, X15 | The headers and docstrings were behind the manual |
| X4, X5 | 520 MiB, and 2 MiB |
| X6 | The stronger reading, by [a fix](bugs/python-queue-drops-another-threads-get.md) |
| X7 | Nothing else deletes from the archive, but for what an unfinished drain left. A first wording spoke only of persisted versions, which was weaker than need be |
| X8 | P3 names deletion and recovery. The stronger reading cannot be kept, as 0.5.0 already started IDs again after both |
| X9, X18 | `exec` must stop the job. Where it does not, the README lists a bug |
| X11 | An equal step passes. The changelog of 0.4.0 was wrong |
| X13 | Eviction speaks of *recent* runs, fair room of *active* ones |
| X14 | `lost` also covers the heir of a base that a recovery gave up |
| X16, X17 | The shorter statement links to its condition |
