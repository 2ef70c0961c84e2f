# Ranks that restored in turn are refused on their second try

- **Found by:** a tester (a model). It came from [an earlier fix](refused-rank-of-a-restore-fences-the-job.md).
- **How it showed:** All ranks of a `restore --per rank --take-over` were refused. With the cause mended, the first to go again waited out its deadline and exited 7.
- **Cause:** It waited for the others to mend their failures of the try before.
- **Tried and undone:** A rank passed over those that had failed in no later try than its own. A second tester (a model) showed that a rank which had missed a try
  then fenced a live job while it was failing (`uneven-tries-fence-the-job`). That is worse than the refusal, which a higher `--attempt` ends.
- **Fix:** [All ranks meet](../restore-meeting.md), and nothing is counted.
- **Test:** `test_one_refusal_refuses_all_and_fences_nobody`.
- **Rejected:** Passing over every failure of an earlier try. A rank with nothing to mend would take the run just by trying twice.
  Also, clearing `ready` when a rank gives up. Its checks have passed, and the rank that failed could then never go first.
