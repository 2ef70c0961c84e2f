# The loss of all disks just after `--older-archive` brought back discarded versions

- **Found by** a developer (a model): `loss-before-the-mend-revives-versions`.
- **How it showed.** The command exited 0, and every disk was lost at once. After `recover --yes`, a version that only the backup had was listed again, unfit and pinned.
- **Cause.** The command returned at the first entry, but only the mend takes those versions out of the log. Until then only the catalog knew of the order.
- **Fix.** The command returns only once the log is mended. Run again while the gap lasts, it waits too. An order that has not returned may still be lost with every disk, like any other.
- **Test.** `test_they_stay_gone_if_all_disks_are_lost_right_after_the_order` in `test_discarded_versions.py`.
- **Cost.** The command takes as long as the looks before the mend, and exits 6 if that is over its timeout. No format changes.
- **Weighed and not built.** A first entry that names the discarded versions. That would close the window, but the publisher would have to compare the whole log with the whole catalog in one task.
