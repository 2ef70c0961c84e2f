# A Fortran read that was tried again read nothing

- **Found by:** a tester (a model), as L1 (`fortran-retry-reads-nothing`).
- **How it showed:** After `cairn_unavailable`, a second `cairn_get_many` or `cairn_read_many` gave 0 and left the
  values as they were.
- **Cause:** The call emptied its list, whatever the outcome.
- **Fix:** A list survives a failure. One that has been read is refused, as the memory that it names may be gone.
  `cairn_add` starts a new list after either, so programs that fill it again work as before.
- **Test:** tests/installed/fortran/lists.f90.
- **Cost:** A program that uses a list again with no read in it must assign it an empty one. blocks.F90 expected the
  silent second call, and now expects the refusal.
