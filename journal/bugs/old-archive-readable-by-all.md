# An archive that 0.2.0 had left open got new packs that all could read

- **Found by** a tester (a model): `old-archive-readable-by-all`.
- **Showed** with no word from `up` or `status`.
- **Cause:** 0.2.0 left `.Uploads` open to all, and 0.3.0 took that for a wish to share.
- **Fix:** such a mode means private, and status names the `chmod` for the old files.
- **Test:** `test_archive_files.py::test_an_archive_that_everybody_can_read_is_named_and_gets_private_packs`.
- **Cost:** whoever meant to share the archive must open it to a group.
- **Design, and what was rejected:** [lost-packs.md](../lost-packs.md).
