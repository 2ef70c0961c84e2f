# A deleted run kept its lost version's packs

**Found by** a tester (a model): `deleted-run-keeps-its-lost-packs`.

**How it showed.** After `rm RUN`, the packs of a last version that was lost in its drain stayed for ever.

**Cause.** They waited for the sweep of a higher version, which a deleted run never has.

**Fix.** The deletion of the run counts too.

**Test.** `ALostVersionsPacksGoWithItsRun`.

The simulator's oracle had the old rule too, and failed in 1 seed of 600. It now also accepts a log that has buried the lost version.
