# Fortran dropped queued gets in silence

- **Found by:** a tester (a model), as `fortran-drops-queued-gets-in-silence`.
- **How it showed:** The arrays stayed unread.
- **Cause:** Its lists had no finalizer.
- **Fix:** They print what C++ and Python print. The exit status stays, as Fortran also finalizes harmless copies.
- **Test:** tests/installed/fortran/strict.f90.
