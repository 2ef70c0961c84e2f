# A coordinator that slept through a recovery served the old catalog

- **Found by** a tester (a model): P15; `paused-coordinator-outlives-recovery`.
- **Showed** as an older `newest`, and an acknowledged version that vanished.
- **Cause:** a leader counted the votes of restarted members without asking the archive.
- **Fix:** a rejoin asks the archive too.
- **Test:** `Races.ACoordinatorThatSleptThroughARecoveryDoesNotRejoin`.
- **Cost:** such a rejoin needs the archive.
- **Design, and what was rejected:** [recovery.md](../recovery.md).
