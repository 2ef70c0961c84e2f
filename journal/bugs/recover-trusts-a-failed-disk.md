# `recover` took a failed disk for an empty one

- **Found by** a tester (a model): S1 and S2, `recover-gives-up-a-readable-version` and `shards-away-for-a-moment`.
- **How it showed.** After a failed sync, or a mount that flapped, on three nodes, `recover` gave up and deleted a version whose shards were all there.
- **Cause.** `FindShards` left out failed disks, and the watcher forgot vanished files for good. The answer counted as final.
- **Fix.** Vanished files are set aside like unreadable ones. `FindShards` also lists the shards that a failed, unopened or unreadable disk may have. A version that those could save makes `recover` say "unavailable", and name the node and the way on.
- **Test.** `test_recover_keeps_what_was_on_disks_that_were_away`, `Readability.ADiskThatHasFailedIsNoLossAlsoOnANodeThatIsDown`.
- **Cost.** A field on the wire. To give such a version up, the operator adds `--disks-gone`.
