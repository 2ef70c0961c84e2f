# Wide numbers were read as others

- **Found by:** testers (models), as `wide-reals-read-as-others` and `fortran-reads-doubles-as-quads`.
- **How it showed:** A `real(10)` read into `real(16)`, or a `long double` into doubles, gave other numbers with no error.
- **Cause:** They were stored as bytes, and bytes go with any type.
- **Fix:** Five new types say which numbers the bytes are: `f16_bytes`, `f80_bytes`, `f128_bytes`, `i128_bytes` and `u128_bytes`. Their elements are still single bytes, so shapes, the codec and Python's view are as they were, and `client/read/expectation` compares them like any other type.
  An array may mix such boxes with plain bytes, so a version can have an older one as its base.
- **Rejected:** Elements of 16 bytes. They would change the shapes of blocks and the dimensions of arrays, which older bases have.
- **Test:** `Api.NumbersThatAreHeldAsBytesAreNotTakenForOthers`, tests/installed/c/types.c and tests/installed/fortran/blocks.F90.
- **Cost:** Five more values of an index entry's type. Signed and unsigned 128-bit integers do not stand for each other. Blocks that were stored as bytes stay so, as nothing says what they hold.
