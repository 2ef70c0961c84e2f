# `restore` replaced a file that was mapped for writing

- **Found by:** a tester (a model), as `restore-replaces-a-mapped-file`.
- **How it showed:** The writer's later stores were lost.
- **Cause:** Only descriptors were looked at, and only before the files were fetched.
- **Fix:** Shared writable mappings count too, and the check is repeated just before the move.
- **Test:** `test_a_file_that_is_mapped_for_writing_is_not_replaced`.
- **Tried:** A read lease, as `save` takes, names no process, and works only on one's own files on a local disk.
