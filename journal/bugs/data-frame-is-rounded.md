# A data frame's integers were rounded

- **Found by** a tester (a model): `data-frame-rounds-integers`.
- **How it showed.** A pandas or polars table with 64-bit IDs beside floats was saved with its IDs rounded. A missing integer became a NaN.
- **Cause.** [The check](python-list-is-rounded.md) compared the floats with the objects that the source gave. A table makes those objects from the floats.
- **Fix.** A column whose declared type is an integer may become floats only if all its values are below 2^53.
- **Test.** tests/python/test_lists.py, with a stand-in for a table. Real pandas and polars were tried once by hand.
- **Cost.** Such a column is refused even if its large values happen to be exact as floats.
- **Mended since.** The first fix missed tables in a list, and sparse, categorical and time columns (`list-of-data-frames-is-rounded`, from a tester (a model)).
- **What is left.** A table that has no `dtypes` shows nothing of its columns.
