# An upgrade gave up a commit that other members had aborted

- **Found by** a reading of the manual's caveats: K16, `upgrade-gives-up-an-aborted-commit`.
- **How it showed.** One diverged member of 0.2.0 had a version as committed, and the others as aborted. Its shards were whole, but the upgrade recorded it as lost, which deleted them.
- **Cause.** The merge took the abort as proof that the shards were gone. The old cluster may have stopped before its nodes heard of it.
- **Fix.** The version is kept, with its heirs. If its shards are gone after all, status says so, and `recover` gives it up. Such commits are judged last, so that a rival under the same ID comes first.
- **Tests.** `test_a_commit_that_the_other_members_aborted_is_lost_only_with_its_shards`, `Merge.KeepsACommitThatWasAlsoAborted*`, `Merge.AnAbortedCommitYields*`.
- **Cost.** Where the shards are gone, the run needs a `recover` after the upgrade.
- **What is left.** `upgrade-gives-up-a-rewritten-commit`. If two versions were acknowledged under one ID, only one can hold it, and another ID for the first would be an answer that no writer gave.
  If the base was given up, so were the borrowed bytes. Both losses precede the upgrade, which names them.
