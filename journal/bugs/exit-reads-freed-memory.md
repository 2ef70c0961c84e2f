# An exit committed memory that its destructors had freed

- **Found by:** a tester (a model), as `exit-commits-freed-memory` and `exit-with-two-stores-commits-freed-memory`.
- **How it showed:** Status 0, and a restart point with the allocator's pointers in place of values.
- **Cause:** The library's exit hook runs last, and went Store by Store. The writers read on meanwhile.
- **Fix:** Each borrowing version adds an exit handler, which therefore runs before those of its memory, and suspends
  the reading. The last hook aborts in all Stores before it waits in any.
- **Test:** The cases `handler-frees` and `handler-waits` in tests/system/test_processes.py.
- **Tried:** Aborting as the exit begins would lose the checkpoint of a program that waits in a static's destructor. So
  a wait resumes the reading.
- **Limit:** Memory that is freed before the exit begins, as by the return from `main`, can still crash the program. It
  cannot be committed.
- **Wrong at first:** A wait resumed only its own commit, so a destructor that waited for another rank or a later version
  lost the checkpoint, as a tester (a model) showed. It now resumes all that it may wait for.
