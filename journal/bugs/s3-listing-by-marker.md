# An S3 server that pages by marker made the archive unreadable

**Found by** a tester (a model): P8, `server-without-continuation-tokens`.

**Cause.** Listings went on only by a continuation token, so a log of over 1,000 entries could not be listed.

**Fix.** With no token, a listing goes on from the last key.

**Test.** `S3.AListingGoesOnFromTheLastKeyIfThereIsNoToken`. **Cost.** None.
