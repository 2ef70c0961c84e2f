# `verify` called a version damaged when a node paused

- **Found by** a tester (a model).
- **How it showed.** It exited 1 with bad shards, and found none two seconds later (`verify-calls-a-paused-node-damage`).
- **Cause.** Any failed read of a shard counted as a missing shard.
- **Fix.** For an unpersisted version it asks again, and exits 6 at its timeout.
- **Tests.** `test_verify_takes_no_silent_node_for_damage`.
