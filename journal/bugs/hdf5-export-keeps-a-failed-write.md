# An HDF5 export appeared although a write had failed

- **Found by:** a tester (a model), as `hdf5-export-keeps-a-failed-write`.
- **How it showed:** A block was zeros.
- **Cause:** HDF5 writes its sieve buffer when a dataset is closed, and h5py's destructor only prints a failure.
- **Fix:** The file has no such buffer, as it already had no cache of chunks.
- **Test:** `test_a_disk_that_is_full_for_a_moment_fails_it`.
