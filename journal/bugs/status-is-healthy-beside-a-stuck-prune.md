# `status` says healthy while the log takes no entry

- **Found by** a tester (a model), in a full archive.
- **How it shows.** The archive refuses each entry of its log, and `prune` exits 6. `status` lists the refusal as a problem, and yet `healthy` was true in every look for 30 s. With a version that waits to drain, it turns false.
- **Cause** (read). `DrainPlan::describe` sets `archive_fails` for the log's trouble only while the drain is stalled, which needs an unpersisted version. The archive still answers the probe. The coordinator's list of problems is added after `healthy` is decided.
- **Fix.** Any entry that the log refuses, or leaves unanswered for a minute, ends `healthy`. So does a record's copy that cannot be rewritten, which holds up a change as surely.
- **Test.** `test_a_prune_that_the_log_does_not_take_is_not_healthy`.
