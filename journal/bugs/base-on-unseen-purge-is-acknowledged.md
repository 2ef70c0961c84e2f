# A version was acknowledged on a base whose packs were gone

- **Found by** a tester (a model): B1, B2, MA2, `base-on-unseen-purge-is-acknowledged`.
- **How it showed.** `put --base` exited 0 for a version that could never be read, and was `lost` 3 s later.
- **Cause.** The commit went by recorded losses. The first look at what a version borrows came with its drain.
- **Fix.** The commit waits until each borrowed segment has been found, in the buffer with a shard to spare or else in the archive. `save` and `reuse` send everything if that fails. See `../fresh-evidence.md`.
- **Test.** `test_loans.py`, and `Loans` in the unit tests.
- **Cost.** In an outage of the archive, a version on an evicted base waits, and is aborted after its deadline. It used to commit.
