# A dead node put a version over its quota

- **Found by:** a tester (a model).
- **How it showed:** With one of four nodes down, a checkpoint of four fifths of its buffer quota was aborted as one that "can never fit".
- **Cause:** Stripes of 1+2 take half as much again as those of 2+2, and the user was charged for that.
- **Fix:** A quota counts what an open version asks for as if all nodes took shards. To wait for the node would not do, since the narrow stripes are written by then.
- **Cost:** `du` can show more than the buffer quota until that version has drained.
- **Test:** `AQuotaDoesNotCountTheParityThatADeadNodeAdds` in `tests/unit/commit/standstill_test.cpp`.
