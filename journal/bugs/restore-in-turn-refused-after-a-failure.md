# Ranks that restored in turn were refused on their second try

- **Found by:** a tester (a model). It came from [an earlier fix](refused-rank-of-a-restore-fences-the-job.md).
- **How it showed:** All ranks of a `restore --per rank --take-over` were refused. With the cause mended, the first to go again waited out its deadline and exited 7.
- **Cause:** It waited for the others to mend their failures of the try before.
- **Fix:** A rank's count keeps the last try in which it failed itself. For it, ranks that failed in that try or before are yet to begin.
- **Test:** `test_owners.py::test_ranks_that_were_all_refused_may_restore_in_turn_again`.
- **Cost:** As in a first try, that rank takes the run after 5 s, though a later one may fail again. The number is in `RankCalls::process`, which restores left at 0.
- **Rejected:** Passing over every failure of an earlier try. A rank with nothing to mend would take the run just by trying twice.
  Also, clearing `ready` when a rank gives up. Its checks have passed, and the rank that failed could then never go first.
