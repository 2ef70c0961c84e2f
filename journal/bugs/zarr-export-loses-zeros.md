# Zarr exports lost their zeros

- **Found by:** a tester (a model), as `zarr-export-leaves-zeros-undefined`, `zarr-export-drops-zeros`,
  `zarr-export-turns-zeros-into-gaps`, `zarr-export-masks-real-zeros` and
  `zarr-export-of-nested-records-cannot-be-opened`.
- **How it showed:** Zarr 2 read stale memory where zarr 3 had written zeros. xarray read the zeros of integers with
  gaps as NaN. Zarr 3 could not open its own nested records.
- **Cause:** Zarr 3 leaves out chunks of zeros, which with no fill value are undefined. xarray takes a fill value for
  the mark of missing cells.
- **Fix:** Every chunk is written. Integers have no fill value, and their gaps are written as zeros. Records are opened
  again before they are written.
- **Test:** `test_zeros_are_stored_and_are_not_missing` and `test_nested_records_can_be_opened_or_are_refused`.
- **Cost:** Sparse integers take as long as dense ones, and over 128 GiB of gaps are refused in favour of HDF5.
- **Tried:** With a fill value that no cell has, xarray would still round 64-bit integers to floats.
