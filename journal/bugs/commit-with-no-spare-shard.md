# A version committed with no shard to spare

- **Found by** a tester (a model): P19, `commit-with-no-spare-shard`.
- **How it showed.** A version that was acknowledged just after a second node had gone silent did not survive one more failure.
- **Cause.** The decision trusted the roster, which counts a node as up for a second after its last word.
- **Fix.** With only one spare shard, the last step before the commit is a poll. A holder counts once it has acknowledged a ruling that was sent after the poll began.
- **Test.** `Margin.WithOneShardToSpareTheHoldersAreAskedAfresh`.
- **Cost.** One round trip to the nodes, for such commits only. A version with both spare shards is not polled, so three failures within that second can still cost it.
