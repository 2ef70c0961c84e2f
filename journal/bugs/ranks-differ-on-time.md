# Ranks with different times made one version

- **Found by:** a tester (a model): `ranks-differ-on-time`.
- **How it showed:** Times of 0.5 and 1.5 committed as 0.5.
- **Cause:** Only the step was compared.
- **Fix:** The time is too. A millionth is allowed, since ranks may each add theirs up, in single precision.
- **Test:** `test_ranks_agree_on_the_time` in tests/system/test_reads_and_claims.py.
