# Python saved other numbers where no type showed it

- **Found by:** a tester (a model), as `tables-without-dtypes-are-rounded` and `device-bfloat16-is-saved-as-float16`.
- **How it showed:** 64-bit IDs were rounded, and bfloat16 became float16 (shown with a stand-in).
- **Cause:** The checks asked the same object twice, skipped records, and took a tensor's interface at its word.
- **Fix:** It refuses floats between 2^53 and 2^64 from a table that names no types, lists of unlike records, and
  tensors of types that the store lacks.
- **Test:** tests/python/test_elements.py.
- **Wrong at first:** Refusing such floats in one dimension too failed an older test. One dimension has no columns to
  mix.
- **New bugs of the fix,** both shown by a tester (a model): it refused a solver's own class of large doubles, which now
  passes if it hands out its own memory; and the check of masks had come to see only NumPy's.
