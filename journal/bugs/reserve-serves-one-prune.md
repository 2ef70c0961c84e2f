# A prune on a full archive exited 0 and freed nothing

**Found by** a tester (a model): `second-prune-on-full-archive`, `prune-with-no-inodes-frees-nothing` and `prune-over-quota-frees-nothing`.

**How it showed.** The drain stood still for good.

**Cause.** Nothing is freed before its prune is in the log. [The reserve](prune-on-a-full-archive.md) was one file, and an entry takes three at once. It also served only one entry.

**Fix.** The reserve has 16 files of 32 KiB, of which four are spent at a time. If the log still takes nothing, `prune` exits 6 after its timeout and says why, as `rm` does.

**Test.** `SeveralPrunesEnterAnArchiveThatHasNoFileLeft` and `test_a_prune_that_the_log_cannot_take_fails_and_frees_its_room_later`.

**Rejected.** Sweeping on the catalog's word: a recovery would list versions without packs. A deletion as the entry: a recovery could not tell it from a purge. A reserve above the script's 1 MiB: a quota can be passed by any amount.

**Not covered.** An archive that is further over its quota than the reserve needs an operator (`prune-over-quota-frees-nothing`).
