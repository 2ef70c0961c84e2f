# A node behind a firewall or a wrong MTU aborted versions

- **Found by** a tester (a model): CO15, B10, `firewalled-node-aborts-heirs`, `home-that-sends-no-large-packets`, `coordinator-with-a-wrong-mtu`.
- **How it showed.** Versions were aborted after 70 s, though they were saved at once if that node was dead. A coordinator with such a fault stayed in office.
- **Cause.** A node was up if its heartbeats came. Those are small, and go over a connection that it makes itself.
- **Fix.** Every 2 s a node has one of another failure domain call it back, on a new connection, with 10 KiB each way (`ReachWatch`). If those of three domains say that they cannot, or of two if no more answer, it tells the coordinator.
  That counts it as down, by the rule for a hung disk, and its ranks move. A coordinator steps back. Neither happens if half of the nodes say so, as the fault is then not theirs.
- **Test.** `test_a_half_reachable_node_counts_as_down`, `UnreachableNodes.CountAsDownWhileTheyAreFew`.
- **Not chosen.** Padded heartbeats miss a closed port, and would cost the coordinator of 256 nodes megabytes a second. Blame from failed tasks needs a rule for each kind of task, and a sick node blames all others. Counting an unanswered node's shards as missing would let a survey call data lost that is there.
- **Cost.** Two handshakes and 20 KiB for each node in 2 s. Such a fault holds up a checkpoint for up to about 10 s.
