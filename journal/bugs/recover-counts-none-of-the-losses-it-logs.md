# `recover` counted none of the losses that it logged

- **Found by** a tester (a model).
- **How it showed.** A job ended with a version committed and not drained. The next job's `recover` said "at least 0" were lost, while `cairn log` named the version.
- **Cause.** The count had only versions that the recovery gave up after the founding. The founding itself finds two more kinds: commits that only the bulletin names, and heirs whose base is gone.
- **Fix.** Both go into the catalog's list of unreported losses, so an interrupted command still reports them, once.
- **Not done.** `ls` still has no row for the first kind. A record would count as a lost drain, whose packs are deleted, and the archive may be an older copy of one in which they were persisted.
- **Test.** `test_a_commit_that_is_known_to_be_gone_did_begin`.
