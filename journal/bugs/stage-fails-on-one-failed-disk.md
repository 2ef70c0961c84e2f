# A `stage` under way failed with one node's disk

- **Found by** a tester (a model), in a run of random faults: `stage-fails-on-one-failed-disk`.
- **How it showed.** `stage` exited 1 with another host's disk error. Nothing was lost, and the next `stage` worked.
- **Cause.** `Stager::stage` passed on the store's `io`, and `call_owner` tries another node only for `buffer_full` and `unavailable`. `verify` stores nothing on the owner, so it does not share this.
- **Fix.** The node answers "unavailable".
- **Test.** `test_a_node_whose_disk_fails_is_left_out` in `test_staging.py`.
- **Cost.** That node's segments under way are fetched again.
