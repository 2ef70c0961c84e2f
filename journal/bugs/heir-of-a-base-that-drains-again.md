# A version was acknowledged on a base whose loss was already known

- **Found by** a developer (a model), by reading, and staged by another.
- **How it showed.** A purge took packs that a persisted heir borrowed from an evicted version. With a node down, the heir stayed "being drained again". A `put` with it as the base exited 0, though it inherited bytes that neither tier had.
- **Cause.** Such a base is admitted, since the buffer may have everything. Nothing looked before the commit: its own index could be read, and only unpersisted bases are checked.
- **Fix.** If the base has a loss, the repair before a commit always runs, and takes in the segments that the version borrows from the versions in that loss. They must survive a failure like its own. If one is gone, the version is aborted.
- **Test.** `test_a_base_that_is_draining_again_lends_only_what_is_left` in `test_lost_packs.py`.
- **Cost.** One survey for each such commit. Borrowed segments of those versions that only the archive has are brought back as shards.
- **Rejected.** Refusing every base with a loss, or waiting for its drain. Both fail saves that are whole.
