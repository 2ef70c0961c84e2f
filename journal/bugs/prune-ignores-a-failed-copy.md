# A prune went on though its record's copy had not been rewritten

**Found by** a developer (a model), by reading.

**How it showed.** While writes under `copies/` failed, a prune deleted packs, and the copy still said "persisted". If the prune's entries and the buffer were then lost
before the deletion had ended, `recover` listed the version again, unfit, and reads of the deleted part failed. No read gave wrong bytes.

**Cause.** A prune must go on in a full archive, so every failure of that write was ignored.

**Fix.** Such a failure now fails the publication, which is repeated, and nothing is deleted meanwhile. It is ignored only if the archive is full: it answers a deletion, and takes no new object of 128 KiB.

**Test.** `test_nothing_is_deleted_until_its_records_copy_is_rewritten` in tests/system/test_lost_entries.py.

**Cost.** Two requests after a failure. In a full archive the copy can still stay as it was, since only the deletion makes room.
