# Other jobs' restores made the store forget one

Found by a tester (a model): `restores-push-out-a-restore`. After 1,024 other jobs had restored the restart point, a job that had restored it first could not save.

**Cause.** The list of reads is written whole, and so is bounded.

**Fix.** A restore of the restart point for which the list has no room gets a key of its own, until the restart point moves on.

**Test.** `Ownership.OtherRestoresDoNotMake*` in tests/unit/commit/ownership_test.cpp, and for a recovery `Surviving.RestoresForWhich*` in survivors_test.cpp. Each fails without its fix.

**Cost.** A new kind of key, of some 100 bytes for each such job.
