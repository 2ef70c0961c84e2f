# Two errors named the wrong cause

Testers (models) had noted both.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Commands that tried an aborted version again were told that a rank "never arrived", though all had | They got the first try's verdict, as a late rank must | They are also told which `--attempt` to give. A program's `begin_next` moves on by itself | `test_a_repeated_try_is_told_to_raise_its_attempt` |
| A rank whose refusal was lost in a failover was told that the others "did not come" | The new coordinator ignored the rank's ID of a meeting, which shows that all had come | It says that they did not come again, and may have been refused | `ThreeRanks.OneWhoseRefusalWasLostInAFailoverIsToldThatAllHadCome` |

That rank still waits out its deadline. To store refusals would change a format, and only hasten a call that fails either way.
A first fix took a time of 0 for "never drawn", and an older test failed, since a coordinator's clock starts there.
