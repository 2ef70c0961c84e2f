# An erasure that named nothing left the base's data in the new version

- **Found by** a tester (a model): L14; `mistyped-erase`, `fortran-erase-box-of-complex`.
- **Showed** as exit 0 for a mistyped key. In Fortran, a box of complex numbers stayed, as its put adds a dimension and its erasure did not.
- **Cause:** nothing checked that the base had what an erasure named.
- **Fix:** the writer looks it up in the base, and fails with "not found". The version stays open.
- **Test:** `test_all_or_nothing.py::test_erase_needs_a_key_of_the_base`, and for boxes `Arrays.BoxesAreInheritedReplacedAndErased`. Only the script has the case in Fortran.
- **Cost:** one query at a rank's first erasure, and the pages that hold the names.
- **Design, and what was rejected:** [all-or-nothing.md](../all-or-nothing.md).
