# `cairn exec` stopped a program whose second checkpoint came at once

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

- **Found** with GROMACS on one rank.
- **Cause:** a file that is opened between a run's first sign and its commit was taken as proof of a wrong `--end`.
- **Fix:** if `--end` is one name, and the rank truncates its first file again, or makes one of its kind after renaming that away, it has begun the next checkpoint. It then waits for the watchers.
- **Test:** `test_a_second_checkpoint_may_follow_the_first_at_once` in test_exec_watchers.py.
- **Open:** two correct programs make the very calls of a wrong one, so no rule can pass the one and stop the other. Each is stopped with advice, as that is the lesser harm.

| Correct | Loses data |
|---|---|
| Rank 0 writes `chk.1`, and after one barrier and under 2 s rank 1 writes `chk.2` (`exec-stops-two-quick-first-checkpoints`) | Ranks write `chk.0` and `chk.1` in turns, as one checkpoint |
| A restart reads `chk.h5`, and not `chk.xmf`, which is the first `--match` and the end (`exec-refuses-old-order-of-match`) | CP2K starts afresh. It reads its wave function as a guess, and not its restart file, which is the first `--match` and the end |

Sizes do not tell the second pair apart either, as the file that is read is the larger in both. Nor does an earlier restart's habit: the mistake is likeliest at the first.
