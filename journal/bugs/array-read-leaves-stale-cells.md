# A read with gaps left old values in the caller's memory

- **Found by** a tester (a model): `array-read-leaves-stale-cells`, `stale-cells-in-python-read-many`.
- **Showed** as a call that succeeded, in C++ and Python, with cells that no box covers unchanged.
- **Cause:** the gaps were only a result, which a caller could ignore.
- **Fix:** the read throws `NotFound`, unless it is `read_with_gaps` or has `allow_gaps`.
- **Test:** `Api.AReadOfAnArrayFillsAllItsMemoryOrFails`, `tests/python/test_arrays.py::test_regions_fill_any_memory_and_report_the_uncovered`.
- **Cost:** a C++ program that used the result no longer compiles.
- **Design, and what was rejected:** [typed-reads.md](../typed-reads.md).
