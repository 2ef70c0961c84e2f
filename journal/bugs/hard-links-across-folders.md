# A file system without hard links across folders looked like a matter of rights

**Found by** a tester (a model): `links-only-within-a-folder`.

**Cause.** An entry of the log is linked from `.Uploads/`, and the failure said only "cannot store".

**Fix.** The message names the hard link. Such a file system still cannot hold an archive.

**Test.** `test_failing_links.py::test_up_names_the_hard_link_that_an_archive_cannot_make`, in which `.Uploads/` is a mount of its own. **Cost.** None.
