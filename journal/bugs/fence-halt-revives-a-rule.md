# A catalog that lacked only a fence did not count as behind

- **Found by** a tester (a model): `fence-halt-revives-a-rule`. It is a gap in 970e15f.
- **How it showed.** Every disk was put back to before a rule was ended. The cluster halted for a missing fence, but `recover` kept the rule, which pruned three versions.
- **Cause.** The recovery looked for lag only in versions and revocations.
- **Fix.** A logged fence that the records lack is lag too, so their rules and credentials end.
- **Test.** `test_a_fence_that_the_disks_lack_ends_their_rules`.
- **Cost.** None.
