# Jobs that waited for a small buffer aborted each other's versions

- **Found by:** a trial, as K45 (`many-jobs-starve-each-other`).
- **How it showed:** 16 jobs that asked to wait, each with a quarter of the buffer to save, were refused over and over, and some saved nothing.
- **Cause:** Room went to every open version as it asked. All held a part and none could finish, so the last in line was aborted, and came back at the end of the line.
- **Fix:** The largest version that presses for room leads. The unfinished versions of other runs hold at most half of the buffer together
  (`src/commit/rations.cpp`), so one of up to half can always finish. Nothing is aborted for room while such a version may be sending its last shards.
- **Tried:** Letting a whole job lead. A tester (a model) showed that the runs of an ensemble, which share a token, then still aborted each other.
  Letting only a run lead. Another tester showed that one thread that writes three runs in turn then waited 3 s at every few segments.
  So the versions of a job [lead together](pausing-member-aborts-the-ensemble.md) if one has stood still while the other waited.
  Letting any version lead that still grows. The same tester showed that a slow program then held up small versions that fitted, until they were aborted.
  So a version leads only for 3 s, unless it waits for room or its shards queue at the nodes.
  By argument only: keeping an estimate of each version's size free fails for a run's first version, and starting one version at a time holds up jobs in an empty buffer.
- **Test:** `test_jobs_that_fit_the_buffer_only_in_turn_all_save`, and six in tests/unit/commit/standstill_test.cpp.
- **Cost:** Where open versions of several runs take over half of the buffer, some wait though all would have fitted. A version that asked not to wait is not held back.
  A real deadlock is broken up to 10 s later. Versions of over half of the buffer, and those that their programs write slowly, can still abort each other.
