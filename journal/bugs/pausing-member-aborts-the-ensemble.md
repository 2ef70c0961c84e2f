# One member that paused made the runs of an ensemble abort each other

- **Found by:** a tester (a model), as `pausing-member-aborts-the-ensemble`.
- **How it showed:** 20 runs under one token asked to wait for a small buffer. One paused between two puts, and others were aborted.
- **Cause:** It passed for a program that writes its runs in turn, and from then on the whole job led, with no rations.
- **Fix:** Only the versions that stood still, and the leader that waited meanwhile, lead together. The job's other runs stay rationed.
- **Test:** `AMemberThatPausesDoesNotEndTheRationsOfItsJob` in `tests/unit/commit/standstill_test.cpp`.
  `test_runs_of_one_job_all_save_in_turn_while_one_pauses` runs such an ensemble on a cluster, but passed before the fix too.
- **Cost:** A program that writes runs in turn may wait 3 s again for a run that it begins later.
- **Later:** Several members that paused at once shared the lead, and so no longer counted towards the others' half; a tester (a model) showed that three of 20 then cost another its version.
  They count now (`MembersThatPauseStillCountTowardsTheHalf`).
- **Then:** Three members that paused with nearly all of the buffer between them still aborted one (`pausing-members-abort-each-other`). A writer now names the thread that began it.
  Against its job's other threads, the largest member keeps the lead through a pause of half its deadline, up to 30 s (`MembersWithTheirOwnThreadsLeaveThePausedLargestItsHalf`).
- **Left:** Longer pauses can still cost a member its version (`long-pause-aborts-an-ensemble`). The lead cannot last until the deadline, because one script may feed several processes in turn. Such a script now waits that long, where it waited 3 s.
