# gfortran gave a box wrong cells from a function that returns a component

- **Found by:** a tester (a model), as `fortran-box-from-a-pointer-function-has-wrong-cells`.
- **How it showed:** `cairn_put_box(tx, 'e', energy_of(cells), [1])` commits the neighbouring components, and
  `cairn_read` overwrites them.
- **Cause:** gfortran 12 passes such a pointer to any assumed-shape argument with the wrong stride, also in a program
  with no Cairn. The one sign, the descriptor's span, cannot be reached from within that procedure.
- **Fix:** The attempt that was undone below, with evidence that tells the two cases apart. See
  [components by pointer](../c-and-fortran.md#components-by-pointer).
- **Test:** `components` in `tests/installed/fortran/arrays.f90`.
- **Tried:** A pointer to the argument, `is_contiguous` and `sizeof` show nothing. With `bind(c)` the values are right,
  but such a procedure may take only interoperable types, and the handles are not. An assumed-rank argument keeps the
  span, but gives `u(6:4)` as it gives `u(*)`, with `bind(c)` too, so a rank with no rows would fail again. That is also
  why `cairn_put` still refuses `x(6:4)`.
- **Also tried:** `contiguous` and `class(*)` get the wrong cells too. External procedures that take the descriptor's
  address were built, but gfortran compares them with their interfaces within one file, with `NO_ARG_CHECK` too.
- **Built and undone:** The generic calls went through procedure pointers, which `cairn_connect` pointed to bodies with
  an assumed rank. These saw the span, and the script passed. But gfortran passes an allocatable's own descriptor to an
  assumed shape, and after `a = pack(...)` its span is whatever the stack held. A new test had such an array refused.
  So the one sign is unreliable behind these interfaces. The compiler also gets `(energy_of(cells))` wrong by itself,
  before any call.
- **`fortran-empty-section`:** All words of the descriptors of `x(6:4)` and `u(*)` are equal. Interfaces for each rank
  would tell them apart, but would give `cairn_put` this bug, and it would no longer take an assumed-rank argument.
