# A unit test failed by chance under ThreadSanitizer

- **Found by** a whole run of CI: `LateShard.IsNotPlacedAnewFromOverwrittenMemory` had a data race with `sendmsg`.
- **Cause.** The test overwrites a shard on purpose, once all nodes have it. The sanitizer notes a send's read after the call has returned, so it sees no order between that read and the arrival. Mostly the sending thread took some lock first, which hid it.
- **Fix.** That one write is not instrumented. The test's demands, and the checks of the product's own accesses, are unchanged.
- **Shown** by six processes that each repeated the two tests up to 150 times: five had the report before, and none after. No second reader has seen the change.
