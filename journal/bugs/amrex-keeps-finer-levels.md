# A restored hierarchy kept finer levels of another step

- **Found by:** a tester (a model), as L10 (`amrex-keeps-finer-levels`).
- **How it showed:** After going back to a version of two levels, the third still held the later step.
- **Cause:** `restore` only grew the vector.
- **Fix:** It clears the MultiFabs of levels that the version lacks. The vector keeps its length, as AMReX programs size
  it for their finest possible level.
- **Test:** `LevelsThatTheVersionLacksAreCleared` in tests/installed/amrex_test.cpp.
- **Cost:** A program that defines finer levels before it restores must define them afterwards.
