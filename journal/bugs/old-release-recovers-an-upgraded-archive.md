# Release 0.5.0 recovered from an archive of 0.6.0

**Found by** a tester (a model), with 0.5.0's programs on empty folders.

**How it showed.** The recovery exited 0, and served credentials that 0.6.0 holds back. Its rules would not have spared the recovered versions.

**Cause.** We had raised the catalog's format and only appended fields to the log's entries, which an older reader skips. Those fields restrict what may be done, so skipping them is not safe.

**Fix.** Entries have format 4, which 0.5.0 refuses. No entry is appended just for that: until 0.6.0 has written one, the log has no such field.

**Test.** `tests/unit/archive/log_test.cpp` has the bytes, and the refusal of a later format. The tester's script, which needs a build of 0.5.0, was run by hand.
