# A staged heir that needs part of a lost pack was never safe again

- **Found by** a tester (a model).
- **How it showed.** Its only copy stayed in the buffer, without parity (`staged-heir-with-holes-cannot-drain`). If it needed the pack's start, that was stored under the pack's name, and `rsync -u` then did not put the whole pack back (`part-of-a-pack-blocks-its-return`).
- **Cause.** The archive had no place for a segment but its pack.
- **Fix.** A mend stores each such segment as `PACK.at-OFFSET`. Reads, looks and recoveries try that name where the pack fails them, and the search for strays treats it as the pack.
- **Tests.** `test_so_is_a_staged_heir_that_needs_only_some_of_a_lost_pack`. Two tests had demanded the old state: one now blocks the upload to keep its loss, and one demands the mend.
- **Rejected.** Zeroes in the holes would pass every look that goes by size, for versions that need those bytes.
- **Cost.** A new kind of object, and one more request for a pack that is absent or damaged.
