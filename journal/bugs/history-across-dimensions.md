# One version with other dimensions failed a whole history

- **Found by:** reading the code.
- **How it showed:** `history` exited 2 for every cell once the array had two dimensions in one version and one in another.
- **Cause:** Each version's read refused the cell, and the first error ended the call.
- **Fix:** Such a version does not cover the cell. The call is invalid only if the cell fits the array in no version.
- **Test:** `test_history_through_a_change_of_dimensions` in tests/python/test_arrays.py.
- **Cost:** None.
