# An upgrade aborted a version that only a dead member had as committed

- **Found by** a tester (a model): S17, `upgrade-without-the-odd-member`.
- **How it showed.** The old members had diverged, the odd one was down, and no node had a note. The acknowledged version was aborted, and nothing named it.
- **Cause.** The comparison went on after 15 s, whatever the silent member might know.
- **Fix.** Such a commit was acknowledged by a later coordinator, which had loaded it from that member. So the others have the version as open, since before that term.
  While they may have one and an old voter is silent, the upgrade waits. `recover --stopped` gives the member up.
- **Test.** `test_the_upgrade_waits_for_a_dead_member_that_alone_may_have_a_commit`, `Merge.DoubtsOnlyAnOpenVersion*`.
- **Cost.** That wait is needless for a cluster that was killed in the first checkpoint after a failover, and then has a dead node.
- **Tried first:** to look in the living members' logs for a condition on a write that they lack. There is none: a claim depended only on the term, and gave all members the same head again.
  For that reason nothing shows a mark, fence or revocation that only the dead member has.
- **What is left:** [K16](upgrade-gives-up-an-aborted-commit.md).
