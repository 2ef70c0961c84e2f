# A deleted run kept its lost version's packs

**Found by** a tester (a model): `deleted-run-keeps-its-lost-packs`.

**How it showed.** After `rm RUN`, the packs of a last version that was lost in its drain stayed for ever.

**Cause.** They waited for the sweep of a higher version, which a deleted run never has.

**Fix.** The deletion of the run counts too.

**Test.** `ALostVersionsPacksGoWithItsRun`.
