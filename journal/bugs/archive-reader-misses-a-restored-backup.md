# An open reader spliced a restored backup to the log that it had read

**Found by** a tester (a model).

**How it showed.** The archive went back to a backup at the same path, and the cluster was recovered. A program that had the archive open said "not found" of new versions. Once the new log was longer than the old, it read on from there, and held two histories.

**Cause.** The reader resumed at its position, and never asked whether the log before it was still the one that it knew.

**Fix.** Before it reads on or denies a version, it reads its last entry again. If that differs, or is gone with nothing later in its place, the call fails with `Lost`, as it does on a cluster that has gone back.
Reading the log anew was weighed. But a recovery from a backup gives out the same transaction numbers again, under which the reader has cached pages.

**Cost.** One more request for each look that finds news or proves the end.

**Test.** `test_an_open_reader_does_not_splice_a_backup_to_what_it_has_read` in `tests/system/test_backup.py`.
