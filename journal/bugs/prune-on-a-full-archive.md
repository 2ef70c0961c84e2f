# A prune freed nothing in a full archive

**Found by** a tester (a model): `prune-on-full-archive` and `prune-on-full-directory`.

**Cause.** Nothing is deleted until the prune is in the log, and that entry needs room.

**Fix.** The audit keeps an object of 128 KiB, `reserve`. An entry with a prune that cannot be written deletes it, and tries again.

**Test.** `test_a_prune_frees_room_in_a_full_archive` in tests/system/test_archive_reach.py.

**Cost.** That object, and a `HEAD` in each audit. It does not help if another writer takes the room first, or the archive is further over its quota than that.

**Rejected.** Deleting before the entry: a recovery would then bring back a version whose packs a late sweep is still deleting.
