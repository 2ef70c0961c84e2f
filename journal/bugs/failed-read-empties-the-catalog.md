# One failed read made a node discard its copy of the catalog

- **Found by** a tester (a model): `eio-empties-catalog`.
- **Showed** as an older `newest`, when another member had an old disk.
- **Cause:** SQLite reports `EIO` as `SQLITE_CORRUPT`, so the node set its sound copy aside and voted as empty.
- **Fix:** the file's last `errno` tells a failed read from damage. The node keeps the files, does not vote, and opens them again.
- **Test:** `test_wrong_disks.py::test_a_failed_read_of_the_catalog_is_not_damage`.
- **Cost:** a lasting bad sector no longer heals itself. The node reports it, and loses its seat.
- **Design, and what was rejected:** [wrong-disks.md](../wrong-disks.md).
