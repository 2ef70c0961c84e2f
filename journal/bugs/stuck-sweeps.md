# Sweeps that kept failing stopped all others

**Found by** a tester (a model): R8, `stuck-sweeps-stop-all-prunes`.

**Cause.** At most 32 sweeps run, and one that failed never gave up its place.

**Fix.** When more wait, a sweep that has failed for 2 s gives way, and the places go round in turn.

**Test.** `Sweeps.ThoseThatKeepFailingTakeTurnsWithTheRest`. **Cost.** A sweep that gave way starts again from its beginning.
