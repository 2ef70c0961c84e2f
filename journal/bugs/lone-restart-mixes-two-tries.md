# A lone `restart` let a version mix two tries

- **Found by:** a tester (a model): `lone-restart-mixes-two-tries`.
- **How it showed:** Rank 0 of 1 restarted for its job. Rank 1's second try then completed rank 0's first.
- **Cause:** A lone call aborts nothing, and gives the other ranks no ticket.
- **Fix:** It is refused while several ranks have an unfinished version.
- **Test:** `test_a_lone_restart_leaves_no_try_unfinished` in tests/system/test_reads_and_claims.py.
- **Rejected:** Aborting those versions. A rank that only asks for the restart point would end a good checkpoint.
