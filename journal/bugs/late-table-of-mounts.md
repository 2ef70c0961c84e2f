# A former coordinator's table of mounts could replace a newer one

- **Found by** CI: `test_in_an_outage_two_older_folders_stand_in_for_the_archive` failed in one of three builds.
- **How it showed.** 180 s after an outage, four new folders still counted as unrecorded, and a fifth node waited. The coordinator had changed during the outage.
- **Cause,** by reading, and not reproduced. The old coordinator's write is retried through the outage, and can land after its successor's. That one looks again only after ten minutes.
- **Fix.** Whoever has written the table reads it again, in office or not, until it has all that this node knows.
- **Test.** Only the one above, which meets the case by chance.
