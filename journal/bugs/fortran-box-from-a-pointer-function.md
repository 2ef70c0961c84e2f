# Open: gfortran gives a box wrong cells from a function that returns a component

- **Found by:** a tester (a model), as `fortran-box-from-a-pointer-function-has-wrong-cells`.
- **How it showed:** `cairn_put_box(tx, 'e', energy_of(cells), [1])` commits the neighbouring components, and
  `cairn_read` overwrites them.
- **Cause:** gfortran 12 passes such a pointer to any assumed-shape argument with the wrong stride, also in a program
  with no Cairn. The one sign, the descriptor's span, cannot be reached from within that procedure.
- **Fix:** None yet.
- **Test:** None.
- **Tried:** A pointer to the argument, `is_contiguous` and `sizeof` show nothing. With `bind(c)` the values are right,
  but such a procedure may take only interoperable types, and the handles are not. An assumed-rank argument keeps the
  span, but gives `u(6:4)` as it gives `u(*)`, with `bind(c)` too, so a rank with no rows would fail again. That is also
  why `cairn_put` still refuses `x(6:4)`.
- **Left to try:** External procedures behind the assumed-shape interfaces, which take the descriptor's address. They
  need a name for each kind, rank and call.
