# An upgrade gave up a commit that other members had aborted

- **Found by** a reading of the manual's caveats: K16, `upgrade-gives-up-an-aborted-commit`.
- **How it showed.** One diverged member of 0.2.0 had a version as committed, and the others as aborted. Its shards were whole, but the upgrade recorded it as lost, which deleted them.
- **Cause.** The merge took the abort as proof that the shards were gone. The old cluster may have stopped before its nodes heard of it.
- **Fix.** The version is kept, with its heirs. If its shards are gone after all, status says so, and `recover` gives it up. Such commits are judged last, so that a rival under the same ID comes first.
- **Tests.** `test_a_commit_that_the_other_members_aborted_is_lost_only_with_its_shards`, `Merge.KeepsACommitThatWasAlsoAborted*`, `Merge.AnAbortedCommitYields*`.
- **Cost.** Where the shards are gone, the run needs a `recover` after the upgrade.
- **Later: two versions under one ID.** Only one can hold it, and another ID would be an answer that no writer gave. So the displaced one keeps its ID in a run `RUN.diverged-TXN`, and its heirs follow it.
  A first trial moved only those with no base, since a sweep looked for heirs in the base's own run and would have deleted what the moved one borrows. The ledger now lists an heir in its base's run.
  The moved record gets a higher revision, or a node's note would put it back in a recovery. If the base was given up, so were the borrowed bytes, and the upgrade names that loss.
- **What is left, weighed again for 0.6.0, by the code alone.** The merge keeps every base that any member has as committed, so a base is gone only if 0.2.0 gave it up and deleted its shards. The same holds for the shards of an aborted commit. No upgrade can bring those back.
  A dead member's commits are in the nodes' notes, and its marks are in the log, which halts a catalog that lacks them. Its fences, rules and revocations are on no other disk.
