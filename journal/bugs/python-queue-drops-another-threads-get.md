# Python's queue dropped a get that came during another thread's wait

- **Found by** settling two pages: one said that threads may share every object, the other that a queue is for one thread.
- **Cause.** `wait` cleared the list after the read, with whatever had joined it. That array was never filled, with no error.
- **Fix.** A lock. Each process has its own, so that a forked child gets `Invalid` and does not hang.
- **Test.** `test_a_get_during_another_threads_wait_is_not_dropped`.
