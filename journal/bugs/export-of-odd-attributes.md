# An attribute with no name, or a time of NaN, spoiled an export

- **Found by:** testers (models).
- **How it showed:** The export to HDF5 ended in a traceback. Zarr's `.zattrs` had a bare `NaN`, which is no JSON.
- **Cause:** Both went to the libraries as they were.
- **Fix:** The empty name becomes `%`, as in a path. For Zarr, a time that is not finite is text.
- **Test:** `test_attributes_that_a_format_cannot_hold`.
