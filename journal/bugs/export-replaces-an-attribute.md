# An export replaced an attribute that had one of its own names

- **Found by:** a tester (a model).
- **How it showed:** A user's attribute `cairn_step` came out as the version's step. One named `cairn_time`, in a version with no time, ended a Zarr export with a traceback.
- **Cause:** The user's names and the export's four shared one dictionary.
- **Fix:** In those four names of a user's, `_` becomes `%5F`, as odd letters do in a path. Other names with the prefix stay, so that today's readers find them.
- **Test:** `test_attributes_with_the_exports_own_names`.
