# Two recoveries in a row strand an unfinished drain's packs (open)

- **Found by** a tester (a model): `second-recovery-strands-packs`.
- **How it shows.** Packs that no version names stay in the archive after later prunes. Nothing is lost.
- **Cause.** Only the first recovery sees the end of the old catalog's log, which proves that they were never persisted. Its catalog has that proof, and the log does not.
- **Why it stays.** To log it is a new format. The old catalog's head could stand in for the proof, but not after a mend or a return to a backup, and a mistake would delete the only copy of a version. That was read, not built.
