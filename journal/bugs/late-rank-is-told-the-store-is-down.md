# With a deadline over 2 minutes, a late rank was told that the store was down

- **Found by:** a tester (a model). It came from [an earlier fix](stale-refusal-of-a-base.md).
- **How it showed:** A rank that came after another had been refused a base exited 6 after 60 s, in a healthy cluster.
- **Cause:** The coordinator held it for half the deadline, which was longer than the client's timeout.
- **Fix:** It holds it for at most 30 s, half the default timeout.
- **Test:** `LateBase.IsRefusedBeforeTheClientGivesUpHoweverLongTheDeadline` in tests/unit/commit/ownership_test.cpp.
- **Cost:** A next try whose ranks come over 30 s apart is refused once, whatever its deadline (`slow-retry-is-refused-a-base`). A client with a timeout below the wait still ends as "unavailable".
