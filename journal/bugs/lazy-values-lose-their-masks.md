# Masked cells of dask arrays, and of variables in a list, were stored as numbers

**Found by** a tester (a model), with the real dask and a variable like netCDF4's.

**Cause.** The check trusted `__array__` to show a mask, as our stand-in for dask did. dask 2026 drops it there, and keeps it only in `compute()`.
In a list, an item that had a NumPy `dtype` was taken for an array and not converted by itself, so NumPy dropped its mask.

**Fix.** A dask collection is computed first. Each item of a list that converts itself is converted once, checked, and used in its place.

**Test.** `tests/installed/conda`, with conda-forge's dask and netCDF4. Debian's dask is of 2022, so it is no test of today's.
