# A save mixed two steps if a mapping ended during it

- **Found by:** a tester (a model). It came from [an earlier fix](unseen-mapping-on-a-network-folder.md).
- **How it showed:** A program rewrote a file that had been read, stored into a mapped one that had not, and exited. The version had a step of each.
- **Cause:** A lease vouches only for the time after it. A rank that got one for each of its files did not look at any file again.
- **Fix:** On a local disk, every rank checks all stamps after its reading. The last to read thus shows that all bytes were there together.
- **Test:** `test_changing_files.py::test_a_mapping_ends_before_its_file_is_read`.
- **Cost:** There, each rank lists and examines the whole tree twice. A file that changes after its own reading, while the save goes on, now always aborts it.
