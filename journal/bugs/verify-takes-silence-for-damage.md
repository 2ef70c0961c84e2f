# `verify` called a version damaged when a node paused

- **Found by** a tester (a model).
- **How it showed.** It exited 1 with bad shards, and found none two seconds later (`verify-calls-a-paused-node-damage`).
- **Cause.** Any failed read of a shard counted as a missing shard.
- **Fix.** For an unpersisted version it asks again, for 15 s in all.
- **Tests.** `test_verify_takes_no_silent_node_for_damage`.
- **A wrong guess.** At first it asked until its timeout and exited 6. Beside a cut link it then gave no report at all, as `test_a_version_is_saved_beside_a_bad_link` showed.
- **A second fix.** The shards of a node that was silent for longer still counted as bad. Now `verify` checks all the rest, and reports any damage there. If there is none, it exits 6, and says that every byte can be read.
  `test_verify_gives_no_verdict_on_the_shards_of_a_node_that_stays_away` shows it. The test beside a cut link takes that message for a count of no unreadable segments.
- **Cost.** A `verify` of all versions stops at such a version, as it does in an outage of the archive.
