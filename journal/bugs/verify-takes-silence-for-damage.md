# `verify` called a version damaged when a node paused

- **Found by** a tester (a model).
- **How it showed.** It exited 1 with bad shards, and found none two seconds later (`verify-calls-a-paused-node-damage`).
- **Cause.** Any failed read of a shard counted as a missing shard.
- **Fix.** For an unpersisted version it asks again, for 15 s in all.
- **Tests.** `test_verify_takes_no_silent_node_for_damage`.
- **A wrong guess.** At first it asked until its timeout and exited 6. Beside a cut link it then gave no report at all, as `test_a_version_is_saved_beside_a_bad_link` showed.
- **Left.** The shards of a node that is silent for longer still count as bad. The report has no count of unchecked ones.
