# A restore took the run over, and was then refused as its ranks met

Found by reading the code.

**How it showed.** `restore --take-over` of several ranks into one folder fenced the run's job. It then failed for what an earlier restore under its token had left there.

**Cause.** The check before the claim did not look at the ranks' meeting.

**Fix.** It does, through the functions that the meeting itself uses.

**Test.** `test_a_rank_that_cannot_join_*` in tests/system/test_restore_meeting.py, which fails without the fix, and `test_ranks_take_a_run_over_*` beside it.

**Cost.** With `--take-over`, a rank that comes after the others have finished may wait 2 s longer.

**Not fixed.** For ranks with folders of their own, see [the later fix](refused-rank-of-a-restore-fences-the-job.md).
A restore can also still fail after its claim if another begins in its folder meanwhile.
