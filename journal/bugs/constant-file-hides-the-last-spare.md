# A constant file kept a prune from reading what the kept versions shared

- **Found by** a tester (a model): EV10, MA21, B3, `prune-misses-rot-when-all-share-a-file`.
- **How it showed.** `--keep-last 2` deleted both sound versions, and kept two that shared a pack with wrong bytes.
- **Cause.** [The earlier fix](kept-versions-share-a-rotten-pack.md) took for a spare only a version that shared nothing with the fallback. With an input deck in the folder, there is none.
- **Fix.** It goes writer by writer. If all kept versions need a writer's packs and a pruned one does not, what has been evicted of those, and of later writers, is read first.
- **Wrong guesses.** Reading all of the fallback in that case would read an evicted mesh at every checkpoint, so the check now says from which writer on it reads.
  Comparing sets of writers would miss a `rewind`'s copy, which needs more of a writer than the pruned versions do; so only a base, or a version that borrows as many bytes, counts as needing it.
- **Cost.** A rule over versions on bases now often waits for one check of sizes. A quick run has a new fallback by its end, so a check stays with its version, and clears what was due when it began.
- **Test.** `test_so_they_do_if_all_versions_share_another` and `LostPacks.ARuleReadsOnlyWhatLosesItsLastSpare`.
