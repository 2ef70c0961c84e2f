# A version that could never fit cost a modest run its checkpoint

- **Found by:** a tester (a model).
- **How it showed:** A small version waited for a late rank. Another user's filled the buffer, had the small one aborted, and was then refused itself.
- **Cause:** The victim of a deadlock went by opening order alone.
- **Fix:** Another user's modest run is never the victim of a run that is over its share. The large version waits for it, and goes itself once a modest run waits and none can finish.
- **Cost:** A version that needs part of another user's share is aborted if that user's version is half written just then.
- **Test:** `AModestRunIsNotAbortedForAnotherUsersLargeVersion` in `tests/unit/commit/standstill_test.cpp`.
