# One cut link stopped the repair of a third node

- **Found by** a tester (a model): BU10, B11, `cut-link-stops-all-repair`.
- **How it showed.** With six unpersisted versions, a replaced disk got 74 of its 84 MiB, and no more.
- **Cause.** With more than four versions due, a repair gave up its place at its first failure. Its next try put the same portions on the same nodes, two of which could not hear each other.
- **Fix.** For a node that does not answer, it gives up its place only after 10 s in which nothing was mended. By then each portion has been tried on several nodes.
- **Test.** `OneFault.ManyRepairsEndThoughTwoNodesCanDoNone`.
