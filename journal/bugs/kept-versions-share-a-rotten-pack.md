# A prune kept two versions that shared a pack with wrong bytes

- **Found by** a tester (a model) who tried to break the read-back: EV10, MA21, `prune-keeps-two-that-share-a-rotten-pack` and `rule-prunes-for-a-rotten-rewind`.
- **How it showed.** `--keep-last 2` kept a version and its base, read neither, and deleted all sound ones. A rule did the same after a `rewind` to a damaged version.
- **Cause.** Any second version counted as a spare. And one that had just been persisted counted as buffered, with all that it borrows.
- **Fix.** What has been evicted of the fallback is also read before the last version goes that shares no data with it. A steady loop on bases deletes no such version, and so reads nothing.
- **Test.** `test_two_versions_that_share_a_pack_count_as_one`.
