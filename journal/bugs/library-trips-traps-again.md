# The library tripped floating-point traps in two more places

- **Found by:** a tester (a model), as `scattered-gets-trip-underflow-trap` and `fortran-complex-history-trips-traps`.
- **How it showed:** SIGFPE in a restart, and in a history.
- **Cause:** Each earlier fix had guarded one computation.
- **Fix:** `FloatingPointModes` sets the host's modes aside in every thread of the library, around all fetching of
  frames, and around a put's compression. A stream's sink gets them back. Fortran has the library widen imaginary parts.
- **Test:** `HostModes.NoCallTripsATrap` makes each kind of call with every trap on, that for inexact results too, so
  any unguarded rounding shows. Also tests/installed/fortran/strict.f90.
