# A commit counted two nodes that had died

- **Found by** a tester (a model): B2, CO14, `commit-counts-two-dead-nodes`.
- **How it showed.** Two of 256 nodes died without a word. A version was acknowledged 2.1 s later, and one more failure destroyed it.
- **Cause.** The holders were polled only if a shard was known to be missing, which `commit-with-no-spare-shard.md` had accepted. Those of a base never were.
- **Fix.** Every commit waits until enough holders of each segment, its own and those that it borrows from the buffer, have answered a poll. See `../fresh-evidence.md`.
- **Test.** `Margin.NodesThatDiedWhileAVersionWaitedDoNotCount` and `Loans.TheHoldersOfWhatIsBorrowedAreAskedAfresh`.
- **Cost.** One round trip to the nodes, unless the index build hides it.
