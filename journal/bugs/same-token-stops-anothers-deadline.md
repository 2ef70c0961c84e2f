# Another user's job with the same token stopped a deadline

- **Found by:** a tester (a model).
- **How it showed:** Two users both gave `--job job-1`. While one waited for its quota, a rank of the other waited for an absent one without end.
- **Cause:** Five places knew a job by its token alone.
- **Fix:** `job_set.hpp` compares the credential and the login name too. Only rank 0 gives a login name, and that may be the very rank that waits in the job's other version, so a run without one matches any.
- **Test:** `AnotherUsersJobWithTheSameTokenStopsNoDeadline` in `tests/unit/commit/standstill_test.cpp`.
