# `advise` counted as free what the buffer keeps

**Found by** a tester (a model): `kept-data-counts-as-room`.

**How it showed.** After a purge the buffer kept a version that only it had. `advise` said that a write would not wait, and that write was refused as "buffer full".

**Cause.** Status added the kept bytes to the room that is used. The advice made its own sum without them.

**Fix.** Both use `with_kept`. A write that needs the kept room has no known wait, since the drain does not free it.

**Test.** `test_advice_does_not_count_what_is_kept_as_free` in tests/system/test_draining_again.py. **Cost.** None.
