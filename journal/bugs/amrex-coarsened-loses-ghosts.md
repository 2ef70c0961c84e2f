# A MultiFab on coarsened boxes did not get its ghost cells back

- **Found by:** a tester (a model), as L2 (`amrex-coarsened-loses-ghosts`).
- **How it showed:** `restore` into the very MultiFab that was saved left ghost cells unset and shared nodes wrong.
- **Cause:** AMReX's `==` compares how a BoxArray is represented.
- **Fix:** The adapter compares box by box.
- **Test:** `GhostCellsComeBackOnCoarsenedBoxes` in tests/installed/amrex_test.cpp.
- **Cost:** None.
