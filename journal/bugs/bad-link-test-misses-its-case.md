# The test of a builder's bad links met its case only by chance

- **Found by** CI, where `test_a_version_is_saved_beside_a_bad_link[pages]` once failed. A tester (a model) then paused the builder for over half a second. In 2 runs of 9 the test failed so, and in the other 7 it passed because of the pause.
- **Cause.** The fault was in the test. A silent builder loses its range before it sends a page, and the log's words for a silent builder and for bad links could be the same.
- **Fix.** The test demands the builder's own report that too few nodes took its pages. No set-up can forbid a pause on a loaded machine, so it stages the case on a new cluster until that report is there, at most six times. The version must be saved and verified every time.
- **Also.** Under `nohup`, the mount of `test_signals_end_a_reader_and_a_mount_that_wait` inherited an ignored SIGHUP, and the test hung. The suite now replaces each ignored signal with an empty handler, which no program inherits.
