# C took `__float128` and its kin for raw memory

- **Found by:** a tester (a model), on the work for 0.4.0.
- **How it showed:** `cairn_get` of doubles into `__float128` gave other numbers, with no error.
- **Cause:** The macro's list lacked the types that only some compilers have, and its default is raw bytes.
- **Fix:** They are listed where the compiler has them.
- **Test:** tests/installed/c/types.c.
- **Cost:** None.
