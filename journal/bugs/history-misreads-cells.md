# Histories hid old complex cells, and made unsigned ones negative

- **Found by:** a tester (a model), as `history-hides-old-complex-cells` and `fortran-history-makes-unsigned-negative`.
- **How it showed:** Cells that 0.4.0 had saved as pairs were called uncovered. Fortran gave 2^63 + 5 as a negative
  number.
- **Cause:** A version whose array has other dimensions counted as lacking the cell. Fortran copied the bits.
- **Fix:** Both are refused. The first names a version of each form, so that they can be read apart.
- **Test:** `AHistoryCallsNoCellUncoveredThatHasTheOtherFormOfComplexNumbers`, and
  tests/installed/fortran/languages.f90.
- **Tried:** A history does not say which type it wants, so joining pairs would take any array of two rows for complex.
