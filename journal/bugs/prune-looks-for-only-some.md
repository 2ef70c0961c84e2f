# A prune looked for only some of the versions that it kept

- **Found by** a developer (a model), by reading.
- **How it showed.** `retain --keep-last 12` deleted a sound version in favour of the tenth, whose packs had gone. So did `prune --keep-last 100`.
- **Cause.** A rule checked the oldest 8, and an order 64.
- **Fix.** Both check all. A rule has 8 checks under way at a time, and `prune` lists the versions that its plan has no room for.
- **Test.** `FailingPacks.ARuleLooksForEveryVersionThatItCounts`, `test_nor_does_one_among_many_that_stay`.
- **Cost.** A check for each kept version at each prune. A rule that keeps thousands keeps the archive busy, and prunes in batches. That was not measured.
