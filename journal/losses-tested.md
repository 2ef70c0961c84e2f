# Testing live holders, hidden restores and an early `--end`

A tester (a model) who had not written them attacked the three rules as of 38be40db, with cases of its own. The fixes are in the entries of [the holder](one-holder.md), [the parent](never-choose-a-parent.md) and [`--end`](exec-early-end.md).

| Tried | Found |
|---|---|
| 70 scripts that save twice, restore the first version and save again: seven ways to start the restore, five to start the save, with `next` and with their own IDs | 20 saved with the wrong parent. Either the restore ran in a process namespace or as an orphan, or a save with its own ID ran in a new session |
| 10 correct loops of saves and restores | None was refused |
| `recover --yes` on other hosts beside a holder whose archive is read-only: without TLS, with one restarted node, paused for 4 s at a time, and paused throughout | The last was replaced. It does give a sign: all its ports accept, and stay silent |
| 9 jobs of LAMMPS with a file for each rank, three early or right signs, and each `--writers` | No half was fit |
| 16 with two files a checkpoint, 20 or 12,000 steps apart | With 20 steps and the early sign, three of four jobs left versions of two half checkpoints fit, and exited 4 only at their end |

After the fixes, the scripts and the eight quick jobs ran again. Twelve scripts still saved with the wrong parent, all with the restore in a process namespace or an orphan. Two jobs still left halves fit, both with names of one kind.
The manual now states both, and the paused holder, under "What nothing can tell".

Not tried: the next `cairn job` beside a live holder, S3, other programs than LAMMPS, and notes that borrow a run.
The tests that the change rewrote are as strict: the golden records still decode their old bytes, and the `exec` tests only share a fixture.
