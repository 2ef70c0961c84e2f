# `recover` went on from an old copy of the archive

- **Found by** a tester (a model): `recovery-takes-a-stale-copy`.
- **How it showed.** Three of four empty nodes named an old copy. `recover` exited 0 and `newest` was 1, though the fourth node's archive had version 2. With the nodes' folders left, one such `url` was enough, on the node that recovered or that won the first election.
- **Cause.** An archive passed if it had the cluster's name, or if most nodes saw it. A copy can do both.
- **Fix.** Every node says where its log ends. A recovery reserves no number, and a new catalog enters no log, unless that log has all those entries and most nodes share it.
  Which archive is right is the operator's choice, so `recover` refuses and names both.
- **Test.** `test_recover_does_not_go_on_from_an_old_copy`.
- **Cost.** One more call between nodes, and a few requests from each node in a recovery. A node that names another cluster's longer log, or has another `url` that cannot be read, must first be corrected or stopped.
- **What is left.** If no running node names the original, nothing shows that it exists.
