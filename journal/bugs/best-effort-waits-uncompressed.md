# With the best effort, puts needed memory for their uncompressed bytes

- **Found by** a tester (a model): `best-effort-needs-uncompressed-memory`. With 200 MiB for 88 MiB of stored data, the puts took 7.6 s while the nodes paused.
- **Cause:** the best codec needs a box's variables together, so the puts did not compress at all.
- **Fix:** they use the fast codec, and the packer unpacks that first, as it already did when `auto` changed its mind. The puts now take 0.6 s. It costs one fast encoding and decoding, which was not timed.
- **Test:** `PutQueue.WhatWaitsIsCompressedAtEveryEffort`.
