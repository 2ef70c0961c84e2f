# A commit waited an hour for a base with no index

- **Found by** a tester (a model): B8, MA2, `base-without-an-index-stalls-the-commit`.
- **How it showed.** The base was purged after its heir had opened. It was listed as `lost`, and the commit waited for its whole deadline.
- **Cause.** Only a repeated key ended an index build for good.
- **Fix.** A build that meets damage aborts the version once the base's loss is known to be beyond mending.
- **Test.** `test_a_base_that_loses_its_index_ends_its_heir_whatever_the_deadline`.
