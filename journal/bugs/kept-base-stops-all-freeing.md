# A kept version that could not be read stopped all freeing in its chain

**Found by** a tester (a model): `purged-old-version-stops-all-freeing` and `cold-old-version-stops-all-freeing`.

**How it showed.** After a pinned old version was purged or moved to cold storage, no pruned version of its run was ever freed.

**Cause.** Each sweep read the index of the nearest kept base, though a base cannot borrow from its heirs.

**Fix.** The base is named apart from the kept heirs, and is read only for packs that the pruned version has borrowed from other pruned ones. If it cannot be read, those stay for the search for strays, which needs no base.

**Test.** `test_a_kept_base_that_is_purged_holds_back_no_later_versions_bytes`.

**Wrong guess.** That the base could be known by its lower transaction ID. Those are random.
