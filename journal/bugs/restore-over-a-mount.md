# A restore into a folder with a mount point failed midway

- **Found by** a tester (a model): `restore-over-mounted-folder`, `extra-move-beside-a-mount`.
- **Showed** as "Invalid cross-device link", and a folder with files of two steps.
- **Cause:** files are renamed from one staging folder, and nothing checked devices before the first move.
- **Fix:** a mount point is refused before any move.
- **Test:** `test_all_or_nothing.py::test_a_mount_point_stops_a_restore_before_any_move`.
- **Cost:** such a folder cannot be restored into.
- **Design, and what was rejected:** [all-or-nothing.md](../all-or-nothing.md).
