# An S3 server that failed only on trailers stopped the drain

**Found by** a tester (a model): `trailer-answered-500` and `trailer-refused-mid-run`.

**Cause.** Only three error codes led to a signed upload.

**Fix.** Any refusal does, and so does the sixth other failure in a row that is not throttling. Trailers are given up only if the signed upload succeeds.

**Test.** `S3.AServerThatFailsOnlyOnTrailersIsUsedWithoutThem`.

**Cost.** A server that fails often at random may lose trailers until the node restarts, so that packs are read from the buffer twice.
