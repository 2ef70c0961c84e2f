# Fortran's threads mixed up the lengths of strings

- **Found by:** a tester (a model), as L4 (`fortran-threads-mix-strings`).
- **How it showed:** OpenMP threads that listed one version got keys that were cut short or too long.
- **Cause:** gfortran keeps the length of a `character(:)` function's result in a static variable.
- **Fix:** No function gives such a result. One has a stated length, and the other gives an array.
- **Test:** tests/installed/fortran.sh demands that the library has no such variable.
- **Cost:** None.
