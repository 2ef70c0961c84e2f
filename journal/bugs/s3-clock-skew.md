# A node with a wrong clock could not use S3

**Found by** a tester (a model): K56, `sick-archive-link`.

**Cause.** S3 refuses a signature that is 15 minutes off, and readers took one node's refusal as final.

**Fix.** After a 403 whose `Date` is over five minutes off, the node signs by the server's time.

**Test.** `S3.RequestsAreSignedByTheServersTimeIfTheHostsIsWrong`. **Cost.** None.
