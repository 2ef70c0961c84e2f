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

## A third: tasks and nested blocks

- **Found by** a tester (a model) of that fix.
- **How it showed.** An exception in one asyncio task's block dropped another task's gets in silence. And two nested blocks of one thread counted as two parties, so a get after a failed wait started no new list, which it had done before.
- **Cause.** The fix gave gets to threads, and counted blocks.
- **Fix.** A get belongs to the innermost block of its task or thread, and parties are counted. A `ContextVar` was weighed, but a task that is made inside a block would inherit it.
- **Tests.** `test_a_task_that_fails_leaves_the_gets_of_another`, `test_an_inner_block_that_fails_leaves_the_outer_ones_gets`, `test_a_get_starts_a_new_list_in_an_inner_block`.
- **A regression, mended.** The get of a helper in no block outlived a failed inner block. It now belongs to the innermost block, if all are one party's (`test_an_inner_block_that_fails_drops_its_helpers_gets`).

## The rule that ended them

Two more bugs came from the one mark that a failure had been told. A failed wait in a thread with no block let the open block end with unfilled arrays. And while a task
and its child both had blocks, a get after a failed wait started no new list.

The queue sees the same calls whether that thread waits for the block's owner or for itself, so it no longer decides which. Each get now records whether its owner has heard
of a failure. Only the owner's own wait counts, and only such gets are given up. A program that hands a block's wait to an executor and then falls back to other keys
calls `clear` first; otherwise its next wait fails again, loudly.

Outside blocks the list stays shared. A thread whose gets another has dropped there gets the failure from its next wait, where it used to get unfilled arrays.

- **Tests.** `test_a_block_hears_of_a_wait_that_failed_in_another_thread`, `test_a_thread_in_no_block_hears_that_its_get_was_dropped`, `test_a_child_task_falls_back_to_another_key`.
