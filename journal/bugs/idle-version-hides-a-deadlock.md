# An idle version hid a deadlock behind it

- **Found by:** a tester (a model).
- **How it showed:** Two versions filled the buffer between them. While a third user's older version of 1,000 bytes was open, neither was aborted, and nobody could save.
- **Cause:** `break_deadlock` looked only at the first in line, and did nothing if that did not wait.
- **Fix:** It passes over versions that do not wait, while they hold under a 64th of the buffer together. A modest run's version that has stood still for a minute counts as holding nothing.
- **Not chosen:** To pass over every version that does not wait. One that holds half of the buffer and waits 30 s for a rank would then cost a later one its checkpoint, where all would have saved.
- **Test:** `AnIdleVersionAheadHidesNoDeadlock` in `tests/unit/commit/standstill_test.cpp`.
