# A Python list was rounded or lost its masks

- **Found by:** a tester (a model), as L6 (`python-list-is-rounded`).
- **How it showed:** Integers on both sides of 2^63 were saved as floats, and masked cells as their hidden values.
- **Cause:** The checks ran before NumPy's conversion, which made those changes.
- **Fix:** `exact_array` checks the items' masks and the result's, and compares the floats of 2^53 or more with what was
  given.
- **Test:** tests/python/test_lists.py.
- **Cost:** A pass over a list's types. Arrays are not affected.
- **Tried:** The first fix missed deques, and integers in arrays of no dimension, as a tester (a model) showed.
