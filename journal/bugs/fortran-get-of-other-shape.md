# Fortran read a block into other extents

- **Found by:** a tester (a model), as L15 (`fortran-get-of-other-shape`).
- **How it showed:** u(6, 4) was read into u(4, 6) with no error.
- **Cause:** `cairn_get_sections` compared only the size.
- **Fix:** A whole block is refused if the memory has as many extents above 1, and they differ. This is in the C layer,
  so both languages have it.
- **Test:** tests/installed/fortran/lists.f90.
- **Cost:** One more look in the cached index for each block of two or more dimensions. A deliberate fold needs
  `first=1`.
