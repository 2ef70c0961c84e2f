# Unfinished messages' heads swelled a node

- **Found by:** reading the manual, as K49.
- **How it showed:** Ten connections of one `read` credential, each with most of a 15 MiB head, made a node grow by 150 MiB.
- **Cause:** Only bodies had a budget.
- **Fix:** A head of over 16 KiB waits for a share, and loses it if it stops while others wait. Smaller ones are counted, and
  beyond the budget fail on connections that hold many. glibc now gives large blocks back at once.
- **Test:** `Memory.*Head*` in tests/unit/net/memory_test.cpp.
- **Cost:** A writer's keys may wait for other writers'.
- **Tried:** Making small heads wait too. A connection that is not read cannot confirm replies, and reads wait for the memory
  of those, so that was dropped on paper. With the budget alone the node still grew by 87 MiB, since each heap kept a freed
  head.
