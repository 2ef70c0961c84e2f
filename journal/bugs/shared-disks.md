# A second cluster took the first one's disks

- **Found by** a tester (a model): T3, O7; `two-clusters-share-a-disk`, `two-clusters-share-their-disks`.
- **Showed** as a trial recovery that deleted production's unpersisted shards.
- **Cause:** only `folder` was locked, and a copy of the archive has the cluster's name.
- **Fix:** each disk is locked. Its mark names its node's folder, so it is refused also while that node is stopped.
- **Test:** `test_whose.py::test_a_trial_with_the_same_archive_does_not_take_the_disks`.
- **Cost:** the lock is an open file, so a node must stop before one of its disks is unmounted.
