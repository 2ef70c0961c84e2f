# A late rank accepted another version

- **Found by:** a tester (a model), as `late-rank-accepts-another-version`.
- **How it showed:** Its job had restored version 2 over version 1, and its restore of version 1 exited 0.
- **Cause:** A job's own records were never outdated, so that it can restore several things into one folder.
- **Fix:** Before a restore replaces or moves anything, it outdates those of its job's records that began no later than that thing last changed.
- **Test:** `test_restore_meeting.py::test_a_late_rank_knows_what_its_own_job_has_restored_since`.
- **Cost:** A late rank also exits 7 if what was replaced was someone else's, and changed in the 2 s before its round or since.
