# A commit went on reading borrowed memory after its handles were gone

- **Found by:** a tester (a model), as L16 (`borrowed-commit-outlives-memory`).
- **How it showed:** An exception unwound a Commit and the vector that it had borrowed. The version committed with
  whatever took the vector's place.
- **Cause:** Only the end of the Store aborted such a commit.
- **Fix:** The last handle of a commit that borrows aborts it, and returns once nothing reads the memory. That counts as
  a failure that nobody waited for, at first only if no exception was unwinding, and [now always](ways-out-drop-a-commit.md).
- **Test:** `test_a_commit_whose_handles_are_gone_reads_no_more` in tests/system/test_borrowed.py.
- **Cost:** A program that lent long-lived memory and dropped both handles must now keep one. Memory that is freed
  before the handles are is beyond the library's sight.
- **Tried:** Waiting in the destructor would save the checkpoint. It was rejected: where the memory is a later member of
  the same object, it is freed first, and waiting would make the wrong commit certain.
