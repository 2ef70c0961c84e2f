# A Python signal handler deadlocked the call that it interrupted

- **Found by:** a tester (a model), as L5 and P5 (`signal-handler-deadlocks`).
- **How it showed:** A handler that called `begin_next`, or listed a version, during the same call hung for ever.
- **Cause:** Handlers run inside waits, and both calls held a plain mutex across theirs.
- **Fix:** They use `Turns`, which the Python package already had for puts: it can be interrupted, and refuses its
  holder's own thread.
- **Test:** tests/python/test_sharing.py.
- **Cost:** The handler's call is refused. It could not be served: its version would wait for the one that the
  interrupted call is opening.
