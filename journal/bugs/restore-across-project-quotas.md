# A restore stopped midway at a project quota

- **Found by:** a tester (a model), as K64 (`restore-across-project-quotas`).
- **How it showed:** A rename failed with `EXDEV`, and the folder had files of two steps.
- **Cause:** Only mount points were looked for before the first move.
- **Fix:** An empty file is first moved into each folder that is to get something, and removed. If an extra name cannot be moved, those before it go back. Both exit 2.
- **Test:** `test_restore_meeting.py::test_a_quota_s_boundary_stops_a_restore_with_nothing_moved`. A preload stands in for the quota.
- **Cost:** Four calls for each existing folder. A kill between two of them leaves an empty `.cairn-probe`, which later restores ignore or remove.
- **Rejected:** Comparing project IDs, which not every file system with such boundaries has.
