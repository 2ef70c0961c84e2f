# `persist` answered with the result of an earlier call's check

- **Found by** a tester (a model).
- **How it showed.** It returned True after a purge, and in `persist-gives-an-old-failure` threw an error that was long mended.
- **Cause.** Calls through one Store share a check, so that a long one ends for a caller who never waits. Its result was kept for an hour.
- **Fix.** A result that is there when the call begins is set aside, and the archive is checked again. Only if the caller gave no more than 2 s, and the new check does not end in those, does an old success count.
- **Tests.** `test_persist_does_not_go_by_the_check_of_an_earlier_call`.
- **Not chosen.** A limit on the result's age. A job that asks once for each save would never hear that a large version is persisted.
