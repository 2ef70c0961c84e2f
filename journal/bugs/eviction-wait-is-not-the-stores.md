# The wait for a look before eviction counted against the writer, and came in series

- **Found by** a tester (a model): `eviction-wait-passes-the-deadline`, `slow-archive-stalls-eviction`.
- **How it showed.** In an outage a put with a deadline of 2 s was aborted. With the archive 600 ms away, one put waited for a look every few versions, and `room_wait_s` was 0.
- **Cause.** Only the node knew of the wait, and it asked about no more than a sixteenth of its buffer.
- **Fix.** Nodes report that they wait, and the deadlines of jobs with shards in line stop. A shard's reply carries the wait, which the rank adds to `room_wait_s`.
  A node asks about all that it could evict while a clearance lasts, so slow looks run side by side.
- **Test.** `Clearances.TheWaitStopsTheDeadlineOnlyOfJobsWithShardsInLine`; `test_a_wait_for_eviction_shows_as_a_wait_for_room` and `test_looks_at_a_slow_archive_run_side_by_side` in `test_eviction_looks.py`.
- **Cost.** A field in a shard's reply, and three in a node's heartbeat. Looks at up to 256 versions a disk that may not be evicted after all.
- **Not taken.** Answering "full" meanwhile: ranks would send each shard again 20 times a second, and `--when-full refuse` would abort. For the same flag's sake the wait is not in the version's record, so `cairn status` does not show it.
