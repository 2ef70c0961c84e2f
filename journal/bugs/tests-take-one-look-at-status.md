# Tests trusted one look at `cairn status`

**Found by** reading, and then shown by pausing nodes for 1.6 s just as a test asked.

**How it showed.** A count of reachable nodes was 3 of 5, a node did not say that it needed a recovery, or `survives` was null.

**Cause.** The fault was in the tests. `cairn status` gives each node and the coordinator one second, and rightly reports without those that are late.
A sum over the nodes then comes out short, and `room` is null, which would raise an error within a wait.

**Fix.** `node_statuses` and `whole_status` look again while a node is late, but not for any other reason. `members`, `used_bytes`,
`archive_bytes_read` and `pages` use them. A claim of what the cluster survives is judged when the first one is made.

**Test.** With such pauses, three of six tests failed for this cause before, and none after.

**Cost.** None.

**Also:**
- `test_a_recovery_that_died_replaces_no_catalog_that_has_served_since` took a put that timed out after 15 s for proof that the recovery had won.
  A slow put that still committed would have failed it. It now reads the verdict, and demands the matching outcome of the put.
- The lost commit on three of five nodes has two tests, for a term that the others know and for one that they have forgotten.
  The set-up chooses the coordinator, and checks the ballots on the disks, since one stray failover would make it the other case.
- `test_three_of_many_nodes_take_a_version_out_of_the_buffer` failed when a third node paused while two were lost. It now waits for `buffered`.
- `test_the_whole_buffer_is_lost_twice` took one run's drain for proof that another's had ended. It now waits for both.

**Left as they are.** These failed only when a node was paused for half a second or more in their midst. The product was right each time.
A rule that excused it would also excuse the bug that they look for.
- `test_many_readers_cause_one_fetch` and `test_the_nodes_fetch_beyond_the_readers_memory_and_each_byte_once`: more bytes are fetched, as readers go around a silent node.
- `test_verify_reports_and_replaces_wrong_parity`: a shard that is missed cannot be rebuilt from wrong parity.
- `test_a_late_rank_is_named_while_it_is_awaited_and_afterwards`: a failover leaves `last_rank` null.
