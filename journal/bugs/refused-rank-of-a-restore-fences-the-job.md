# A restore that was refused in one rank took the run over in the others

- **Found by:** reading the code.
- **How it showed:** With `--per rank --take-over`, one rank exited 7 for its used folder, and another fenced the run's job for good.
- **Cause:** Ranks with folders of their own did not meet.
- **Fix:** They meet in the store's counts of restores. If there is a job to fence, none claims the run while another has begun and has not passed its checks, nor for 5 s while another has yet to begin.
- **Test:** `test_owners.py::test_a_restore_that_is_refused_in_one_rank_takes_no_run_over`.
- **Cost:** One more catalog write for each rank. The others are refused only at their deadline. Of ranks that run in turn, the first waits 5 s.
- **Left over:** A rank that starts over 5 s after another, and is refused (`refused-rank-of-a-restore-fences-the-job`). Ranks may run in turn, and one that exits 0 must have taken the run before the next has even started.
  Only refusing all ranks that run in turn would mend that, and [the meeting](../restore-meeting.md) now does (`test_one_refusal_refuses_all_and_fences_nobody`).
