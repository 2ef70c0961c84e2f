# Fortran read large unsigned cells as negative

- **Found by** a tester (a model): L7; `fortran-reads-unsigned-array`.
- **Showed** as -56 for 200, with a `stat` of 0.
- **Cause:** `cairn_read_many` passed the array's own type, so nothing checked the sign.
- **Fix:** the read fails if a value does not fit, as `cairn_get` does.
- **Test:** `tests/installed/fortran/languages.f90`.
- **Cost:** none recorded.
- **Design, and what was rejected:** [typed-reads.md](../typed-reads.md).
