# What grows with a run's versions

A tester (a model) saw a node grow from 60 to 250 MB in 27,000 versions, and `--keep-within` double the stall over 3,600 kept versions. A start listed the whole log.
`bench/creep.py` saves tiny versions on four nodes. The figures below are from 32 cores under a load of 100 to 260, so the stalls are noise, and the coordinator's CPU time for a version stands in for them.

## Memory

The first guess was a leak. A heap profile of a node that does not coordinate showed 10 MB after 3,000 versions, all of it bounded: the catalog's recent writes and SQLite's cache.
The rest was free memory in glibc's heaps, of which each thread got its own. Work passes from thread to thread, so each came to keep its own peak.

| Under `--keep-last 3`, in MB | Versions | The coordinator | The largest other node |
|---|---|---|---|
| Before | 8,000 | 70 | 41, and rising |
| At most eight heaps | 8,000 | 50 | 22 |
| The same | 16,000 | 62 | 39, after a step of 10 |
| And audits in stretches | 20,000 | 70 | 29 |
| The same | 50,000 | 112 | 31 |

The step was probably an audit, which read and listed the whole log. What eight heaps cost a node that takes gigabytes a second was not measured; its buffers do not come from them.

**The coordinator kept a record of 1.4 KB for every version that a run had ever had.** Three cures were considered:

- *Forget swept records.* A node that returns with a note of one would then halt the cluster as "behind", and so would a late copy of an old entry. A mend of the log would omit its prune, and `rm --all` would not bury it. Each needs a tombstone, or a floor that the log carries too.
- *Leave them in the catalog's database.* The coordinator has no I/O, and a listing would read the disk on its one thread.
- **Keep them compressed,** 64 to a block. Chosen, as it changes no format and no answer. A swept or aborted record that nobody has asked for during 64 others is compressed, and `find` brings its block back.
  One that every save walks, as in a chain of bases, so stays as it is.

| Under `--keep-last 3`, in MB; one run, under a load of 40 to 280 | 20,000 | 50,000 | 100,000 |
|---|---|---|---|
| The coordinator before | 70 | 112 | About 180, extrapolated |
| With compressed records | 49 | 56 | 70 |
| The largest other node | 25 | 32 | 34 |

**It is a fifth of the slope, 0.26 KB, and not flat.** The other nodes show 0.11 KB in the same run, and by its sizes the run's map of IDs to attempts takes as much again. A failover after 100,000 took 1.1 s. A new coordinator still loads all records, and compresses them over its next 6,000 versions for each 100,000.

## The stall

| What walked all kept versions at each save | Now |
|---|---|
| A rule's plan, six times over | It weighs only those that are not young, which an index by age gives |
| The search for lists of needed files | Only in a run that has had one |
| The search for a version without a spare | It stops at the first two that share nothing |
| The search for the last step, in a run with no steps | It begins at the highest version that has one |
| The choice of samples, every 10 s | An index of the persisted versions |

Applying a rule less often was the other option. It would have kept a pause of a tenth of a second, at times within a commit, and lost the audit's knowledge that the newest version has just been found whole.

The last step was not in the rule at all, and reading the code missed it. With the other rows done, a version still cost 17, 28 and 40 ms of CPU at 5,000, 10,000 and 15,000 kept versions, and a profile put over half of that there.
Under `--keep-last 3` it is 17 to 23 ms throughout 50,000 versions.

`--keep-every` weighed each kept multiple at each save. One that is alone at its step is sure to stay, so the index by age now leaves it out.
With `--keep-every 2`, a version cost the coordinator 44 ms of CPU over the first 4,000 and 127 over the next. It now costs 18 to 20 ms throughout 20,000. Each is one run, and the two ran side by side.

This still grows: a run with lists of needed files, or one long chain of bases, is walked whole when a version expires.

## The log

| | Before | Now |
|---|---|---|
| The end of a scan | Proved by the next four names, the head and a listing. A directory cannot list from a name on | By the first two, unless the head is lost or lags by more than one entry |
| An audit | Read and listed all, and rested 10 ms for each entry | Covers 10,000 entries, which are one prefix of names. A term begins with any stretch, and each audit looks for the oldest entry, which a purge takes first |
| A directory's listing | Showed no progress while it asked for each name's type, so 600 slow answers looked like a hung mount | Each answer counts, and names outside the prefix are passed over first |
| A new disk | Had every restart point read back in each later term: with 600 runs, `wait` took 17 s | The catalog stores that this is done: 2 s |

A head that is exactly as old as the last entry before a gap of five or more would now hide the entries after that gap. It takes a late write of that very head, as well as the gap.
A recovery still reads the whole log, in volumes of 128 entries.
