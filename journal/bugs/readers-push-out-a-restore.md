# Readers made the store forget a job's restore

Found by a tester (a model): `readers-push-out-a-restore`. After 1,024 other jobs had read the run, all saves of a job that had restored were refused.

**Cause.** The list of reads dropped its oldest entry, of whatever kind.

**Fix.** Reads below the restart point go first, then those that only looked. It now takes 1,024 later restores of the restart point to push one out.

**Test.** `Ownership.ReadersDoNotMake*` in tests/unit/commit/ownership_test.cpp. **Cost.** `Start` has a new field.
