# A lease ended before its rank had been told to move

- **Found by** a tester (a model): CO7, B10, `rack-outlasts-the-lease-in-a-large-cluster`, `short-lease-aborts-on-a-cut-link`.
- **How it showed.** A cut link with a lease of 1 s, or a dead rack with the timers of 256 nodes, aborted a version for ranks that were well.
- **Cause.** A home sends its ranks away after 2 s without a coordinator, and after 8 s among 256 nodes. The coordinator gave them one lease, whatever its length. They also tried nodes at random, one in 2.4 s, so five dead ones in a row used that up.
- **Fix.** `timing::time_to_return` is the one bound for orphans, for the ranks of an earlier term and for a run's owner: the lease, but at least 3 s, scaled as the silences are. The search tries other racks and hosts first, and only its first try waits for the scaled silence.
- **Test.** `Orphans.OutlastTheTimeThatTheirHomeTakesToSendThemAway`, `SearchForAHome.TriesEachRackBeforeAnyAgain`.
- **Cost.** A rank that dies together with its home is missed after 12 s among 256 nodes, in place of 10.
