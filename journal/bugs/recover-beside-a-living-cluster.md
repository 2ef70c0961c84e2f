# A recovery on other hosts replaced a living cluster, and cost it a version

- **Found by** testers (models): O3, S8, P14; `trial-recovery-costs-production`, `retired-hosts-ask-for-recovery`, `recover-with-wrong-stopped`.
- **How it showed.** A trial `recover` on the production archive exited 0 and stopped production. Production's own `recover` then dropped an acknowledged version without a word.
- **Cause.** Nothing told the trial that the archive's cluster lived. And once a later incarnation had written anything, every note of an earlier one counted as given up, though it had never heard those nodes.
- **Fix.** Each member of a catalog that serves makes every undecided recovery void, and a recovery leaves them 10 s and 24 round trips for that.
  At first only the coordinator did, within a fixed time, which a missing mount or a slow archive defeated (`recover-replaces-a-cluster-that-serves`, found by a tester, a model). If it was down meanwhile, its notes count in each run that the other has not written. Those that do not count are named.
- **Test.** `test_a_member_vetoes_for_a_coordinator_without_the_archive`, `test_a_cluster_that_serves_from_the_archive_is_not_replaced`, `test_a_cluster_that_slept_through_a_trial_keeps_its_versions`.
- **Cost.** Each recovery takes that much longer. Each member lists `incarnations/` every 3 s.
- **Not taken.** A list of members in the log would also refuse a trial on a copy, and every rebuild on new hosts.
- **What is left.** The veto rests on time, and on one archive. A recovery from a copy is not seen by the original's cluster, which is what a trial needs. But if named nodes later boot with the original still in reach,
  both sides serve, each with an archive that agrees with it. The two have the same bytes up to the copy, so no reader can tell which the operator means.
