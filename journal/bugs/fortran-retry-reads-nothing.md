# A Fortran read that was tried again read nothing

- **Found by:** a tester (a model), as L1 (`fortran-retry-reads-nothing`).
- **How it showed:** After `cairn_unavailable`, a second `cairn_get_many` or `cairn_read_many` gave 0 and left the
  values as they were.
- **Cause:** The call emptied its list, whatever the outcome.
- **Fix:** A list survives a failure. `cairn_add` then starts a new one, so programs that fill it again work as before.
- **Test:** tests/installed/fortran/lists.f90.
- **Cost:** None.
- **Tried:** A list that had been read was at first refused, to catch a program that means to read it twice. A tester (a
  model) showed that this stopped a right restart, on a rank with no box in one level. The two cannot be told apart, so
  a list that was read is empty, as the manual now says.
