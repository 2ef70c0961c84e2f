# Python's queue dropped a get that came during another thread's wait

- **Found by** settling two pages: one said that threads may share every object, the other that a queue is for one thread.
- **Cause.** `wait` cleared the list after the read, with whatever had joined it. That array was never filled, with no error.
- **Fix.** A lock. Each process has its own, so that a forked child gets `Invalid` and does not hang.
- **Test.** `test_a_get_during_another_threads_wait_is_not_dropped`.

## A second case: a thread that gave up dropped the others' gets

- **Found by** a reading of that fix, and then run.
- **How it showed.** One thread left its `with` by an exception, or began a new list after a failed wait. Another's block then ended with no error, and its arrays were never filled. So it did after another thread's failed wait.
- **Cause.** The list was shared, and so were the right to drop it and the mark that its failure had been told.
- **Fix.** A thread drops only its own gets, and a failure counts as told only to the thread that waited.
- **Rejected, untried.** A list for each thread, as a pool may queue for one that waits. Leaving the others' gets in every wait: that pool could then never start a new list after a missing key. So the thread that gave up passes over them.
- **Tests.** `test_a_thread_that_gives_up_leaves_the_gets_of_others` and `test_another_threads_failed_wait_does_not_end_a_block_in_silence`. The pool's test beside them passed before too.
