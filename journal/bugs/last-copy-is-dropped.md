# The buffer dropped the last copy of a version that the archive had lost

- **Found by** a tester (a model): `evict-drops-last-copy`, `room-drops-last-copy`, `persist-of-purged-version`.
- **Showed** as exit 0 from `evict` and `persist`, and then exit 1 from `get`. Another run's writes did the same as `evict`.
- **Cause:** `persisted` was a fact about the past. The record stayed so, and nothing kept the version or drained it again.
- **Fix:** the record notes the loss. The buffer keeps what it has and drains it again, and `evict` and `persist` look first.
- **Test:** `test_draining_again.py` and `test_eviction_looks.py`: `test_evict_looks_before_it_drops_the_last_copy`, `test_the_buffer_keeps_the_last_copy_until_it_is_drained_again`, `test_persist_drains_again_what_nobody_has_missed`.
- **Cost:** both commands need the archive. A second `persist` took 0.6 s, against 0.04, with the archive 100 ms away.
- **Design, and what was rejected:** [lost-packs.md](../lost-packs.md).
