# Deleting the last run removed `data/`

**Found by** a tester (a model): `freeing-removes-the-data-folder`.

**How it showed.** The folder came back without the striping that had been set on it.

**Cause.** Empty folders were removed up to the root.

**Fix.** That stops at `data/`.

**Test.** `ObjectsArePlainFilesAndLeaveNothingBehind`, which had demanded the bug.
