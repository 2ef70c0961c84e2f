# A quota guessed what versions borrow

- **Found by** a tester (a model): QU1, QU3, `quota-counts-bytes-that-are-not-there` and `quota-misses-borrowed-bytes`.
- **How it showed.** One run on bases was refused at 40 MiB with 8 in the archive. Another kept 96 MiB under a quota of 30.
- **Cause.** What a version needs of pruned bases was guessed from the compression of the first of them.
- **Fix.** The index build sums the borrowed segments by lender, and the record keeps that. One total would not do: a mesh that is borrowed from a kept version would count once for each heir.
  Among over 64 lenders, the least count with the next, so a version's figure can be off by a 64th. Records of earlier releases keep the guess.
- **Test.** `test_only_what_is_borrowed_from_pruned_versions_counts`.
- **Cost.** A new field in the record.
- **Left.** The archive frees whole packs, and the segments of a kept pack that nobody borrows are not counted.
