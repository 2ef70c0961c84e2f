# An index beyond the end gave another cell in xarray

- **Found by:** a tester (a model), as `xarray-index-wraps-around`.
- **How it showed:** Particle 17,000,007 of 17,000,000 was particle 7.
- **Cause:** The back end took the index modulo the length, and new releases of xarray do not check first.
- **Fix:** It raises `IndexError`.
- **Test:** `test_an_index_beyond_the_end_is_an_error`.
