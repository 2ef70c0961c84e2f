# A prune's dry run answered from records that were in doubt

- **Found by** a tester (a model), as a lead.
- **How it showed.** With old disks and no archive, `prune --dry-run` said "nothing to prune", while `ls` waited.
- **Cause.** The plan was not among the questions that wait. Nor were a run's rule, or an abort, which could report a version as aborted that had committed.
- **Fix.** All three wait.
- **Test.** `test_old_disks_do_not_pass_for_the_newest_while_the_archive_is_away`.
- **Cost.** Only that wait.
