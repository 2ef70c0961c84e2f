# The log did not say that a colleague had aborted a version

- **Found by** a tester (a model): `log-misses-a-colleagues-abort`.
- **Cause.** A restore's meeting, a higher attempt and a question for the next ID each abort an open version of the same token. All three took that for the job's own affair, but two users can give one token.
- **Fix.** They share `OpenVersions::abort_for`, which logs the abort unless the caller's credential is among the version's writers. A job's own retries so push no other entry out of the log.
- **A second case.** Another tester (a model) found a fourth way, a clash of two ranks, which now uses it too.
- **Test.** `test_the_log_names_a_colleague_who_aborts_under_the_same_token`.
