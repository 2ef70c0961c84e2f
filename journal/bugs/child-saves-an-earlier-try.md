# After a job's first commit, a child's save mixed two tries

- **Found by:** a tester (a model): `child-saves-an-earlier-try`.
- **How it showed:** Ranks called `restart`, and left their saves to a child. After a commit, rank 1 was launched again, and its second try committed beside rank 0's first.
- **Cause:** A child goes on from its rank's last restart, but the commit dropped the record of that along with the pick.
- **Fix:** That record stays for as long as the job holds the run.
- **Test:** `Restarts.StillBindAChildThatSavesAfterTheFirstCommit` in tests/unit/commit/picks_test.cpp.
- **Cost:** One small record for each rank of a running job.
- **Limits:** It still goes once no rank holds its `Run`, and may go a week after the job's last restart.
