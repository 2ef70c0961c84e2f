# Ranks that connected anew after an abort could not save that step

- **Found by** a tester (a model): `retry-after-reconnect`.
- **Showed** as every try failing at once with the first one's error.
- **Cause:** only the old `Store` knew the ID that had been tried.
- **Fix:** the process remembers the highest ID that each of its ranks has begun, beyond the life of a `Store` (`BegunVersions`).
- **Test:** `tests/python/test_history.py::test_ranks_that_connect_anew_try_a_step_again`.
- **Cost:** none recorded.
