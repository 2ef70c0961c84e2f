# `persist` answered with the result of an earlier call's check

- **Found by** a tester (a model).
- **How it showed.** It returned True after a purge, and in `persist-gives-an-old-failure` threw an error that was long mended.
- **Cause.** Calls through one Store share a check, so that a long one ends for a caller who never waits. Its result was kept for an hour.
- **Fix.** A result that is there when the call begins is set aside, and the archive is checked again. Only if the caller gave no more than 2 s, and the new check does not end in those, does an old success count.
- **Tests.** `test_persist_does_not_go_by_the_check_of_an_earlier_call`.
- **A second case.** A limit on the result's age was at first rejected, and a tester (a model) then got True from a slow archive after a purge (`persist-without-a-wait-gives-an-old-verdict`).
  A result now counts for 5 s, or as long as its check took (`LostPacks.AnOutcomeThatNobodyFetchedSoonIsDropped`).
- **Cost.** If a check takes over 2 s, a job that asks seldom and never waits hears only False. It must give a limit.
