# Structs were saved as addresses, or cut short

- **Found by:** a tester (a model), as `struct-of-vectors-is-saved-as-addresses` and
  `box-of-packed-structs-is-cut-short`.
- **How it showed:** A struct with a vector committed as its pointers. A ctypes array of packed 12-byte structs
  committed as a third as many bytes of `uint32`.
- **Cause:** `Pointer` looked only for containers. Python's `View` trusted ctypes' format `B`, and took the width from
  the size's trailing zeros.
- **Fix:** `Pointer`, through which all puts and gets go, refuses a complete class with a destructor or virtual
  functions. `View` refuses `B` with a wider element.
- **Test:** tests/installed/cpp.sh, and `test_packed_structs_are_not_taken_for_integers`.
- **Limit:** A plain struct with a raw pointer still passes: the language cannot list its members.
- **Second cases,** from a tester (a model): the C macros in C++, and an owner with a `value_type`. Both are refused now.
