# Python's queue dropped a get that came during another thread's wait

- **Found by** settling two pages: one said that threads may share every object, the other that a queue is for one thread.
- **Cause.** `wait` cleared the list after the read, with whatever had joined it. That array was never filled, with no error.
- **Fix.** A lock. Each process has its own, so that a forked child gets `Invalid` and does not hang.
- **Test.** `test_a_get_during_another_threads_wait_is_not_dropped`.

## A second case: a thread that gave up dropped the others' gets

- **Found by** a reading of that fix, and then run.
- **How it showed.** One thread left its `with` by an exception, or after a failed wait. Another's block then ended with no error, and its arrays were never filled.
- **Cause.** The list was shared, and so were the right to drop it and the mark that its failure had been told.
- **Fix.** While several blocks are open, a failed wait does not end the list, and a block's end drops only its own thread's gets.
- **Tried and undone.** Letting each thread give up for itself, in a block or not. A tester (a model) queued in one thread and waited in another, as `asyncio.to_thread` does. A get then started no new list, and the next wait returned the old arrays first.
  Outside a block, threads that work for one another look the same as those that do not. So there the list stays shared, and a get after a failed wait starts it anew for all, as `wait` says.
- **Tests.** `test_a_block_that_fails_leaves_the_gets_of_others`, `test_a_get_starts_a_new_list_whichever_thread_has_waited`.
