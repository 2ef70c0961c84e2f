# A mark on an abandoned version made the new line unfit

- **Found by** a tester (a model): `mark-of-a-step-spoils-earlier-steps`.
- **How it showed.** A script went back with `save --base restart --history branch`. A later mark on the version that it had left spread to all that it had saved since, and a restart fell back to the fork.
- **Cause.** That base only spared sending, but the record does not say so, and a mark follows every base.
- **Fix.** A `save` whose branch leaves its base behind is told to do without it, as when the first rank has none. The coordinator decides, since only it knows the parent.
- **Rejected, untried.** Stopping the mark at a fork: a `put` on that base does hold its data. Dropping the base at every `branch`: some scripts always say it.
- **Cost.** That one save scans twice, and sends everything. Branches of earlier releases keep their base, so `mark fit` is still needed there.
- **Test.** `test_a_mark_does_not_reach_a_branch_through_the_base_that_it_left`. `Lines.ABaseThatOnlySparesBytesIsNoParent` now repeats its saves as the command does.
