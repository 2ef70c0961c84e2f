# Open bugs of `cairn exec` that only a guess or speed work would cure

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

Testers (models) suspected these from the code or the manual. Each script shows its bug, and passes with `CONTROL=1`. At first no fix was built: the last two guesses of this kind were [undone](exec-waits-for-a-rank-with-fewer-files.md), as [both](exec-side-file-is-of-a-later-step.md) harmed correct programs.

| Script | Cause | Why it is open |
|---|---|---|
| `exec-prune-takes-a-file-written-once` | A version holds only the files that are new | A mesh looks like an old checkpoint that the program keeps. Carrying both forward would let no prune free anything. It needs a new flag |
| `exec-saves-each-threads-file-alone` | Each rename is a sign, and the next meeting commits | At a first checkpoint, the calls are those of ranks that take turns to write whole checkpoints, which works in 0.5.0 |
| `exec-reads-old-bytes-after-a-flag-file` | A rank posts its writes only before a call of MPI, a sync or a close | Any call could be a signal, so each write would have to go to the file system. MPI itself promises the new bytes only after `MPI_File_sync`. The next meeting stops the job |
| `exec-reading-back-is-quadratic` | Each read scans all of the file's writes. 50,000 pairs took 4.0 s of CPU, and the first 12,500 took 0.4 s | An index of the writes is speed work |

## Built and undone

Each of these made its script pass.

- **The mesh:** a commit carried the last version's files whose kind of name it lacked. Four of 18 tests then failed, as `chk.odd` joined `chk.even`, and `chk.100` joined `chk.final`. `chk.mesh` and `chk.state` make the very calls of `chk.a` and `chk.b` in `test_a_file_that_a_prune_has_taken_is_not_there`, so no rule can keep the one and free the other.
- **The flag file:** each write was posted at once. Two ranks' 20,000 small writes each then took 3.3 s instead of 0.05 s on a local disk. Each made a file in the shared folder, even in a collective call, which `nothing_is_posted` forbids. All correct programs would pay that, and this one is still stopped before it saves, as its read has no order that MPI knows.
