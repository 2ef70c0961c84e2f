# A version that was being drained again was not repaired

**Found by** a developer (a model), with [the verdicts on lost packs](verdicts-on-lost-packs.md).

**How it showed.** After a purge only the buffer had a version, and the archive took no uploads. Three disks that were replaced in turn lost it, and nothing showed as awaiting repair.

**Cause.** Repair went by the stored state, which stays `persisted`. Damage in such a version also counted as harmless.

**Fix.** Whatever nodes are told to keep is surveyed at once, and again after each loss, like an unpersisted version. Segments that the buffer can no longer give are left out, so nothing evicted is fetched back.
A lone staged copy gets no shards: they would more than double the kept room, which the version that ends the keeping needs.

**Test.** `test_what_is_drained_again_is_repaired_meanwhile` in tests/system/test_draining_again.py.

**Cost.** A survey of each kept version, and `cairn wait` waits for it.
