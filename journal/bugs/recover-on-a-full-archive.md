# A recovery never ended in a full archive

**Found by** a tester (a model): `recover-on-a-full-archive`.

**How it showed.** `cairn recover --yes` exited 6 every time, and `prune`, which would make room, needs the recovered cluster.

**Cause.** Only a prune's entry could spend [the reserve](reserve-serves-one-prune.md).

**Fix.** The recovery's probe, reservation, verdict and first entries spend it too, through `write_with_reserve` in src/archive/reserve.cpp.

**Test.** `test_a_recovery_ends_in_a_full_archive`.

**Cost.** In a full directory, the first write is retried for 20 s before the reserve is spent.
Servers have no common word for "full", so any failed write spends it. If the archive reads and deletes but takes no write, a recovery now fails after five tries, not one.

**Not covered.** An archive with no reserve, such as one that was already full under 0.5.0, or that is further over its quota than the reserve.
