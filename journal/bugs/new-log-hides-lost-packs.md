# After `init` on a lost archive, the cluster was healthy too early

- **Found by:** a tester (a model), as a lead.
- **How it showed:** `cairn wait` exited 0, and for over 10 s the archive lacked the restart points of 30 runs.
- **Cause:** Only the second audit saw that the old entries were gone, and only the samples looked for packs.
- **Fix:** A publication that finds a new log where the catalog has had entries says so. That counts as an older copy: the
  gap is known at once, and is mended only after the versions have been looked for.
- **Test:** `test_after_init_a_wait_lasts_until_the_restart_points_are_back`.
- **Cost:** `wait` takes as long as those looks, and the drains of the restart points.
