# A prune counted versions whose packs were gone

**Found by** a tester (a model): `prune-counts-a-purged-version`.

**How it showed.** `--keep-last 3` deleted three sound versions, and left the archive with one.

**Cause.** Only the run's fallback was looked for. The other kept versions counted until a sample came by, which can take hours.

**Fix.** A prune first has the archive checked for the versions in whose favour others go: the last N, and those that replace a step. A loss changes the plan. A rule does the same through `StandIns`.

**Test.** `test_versions_that_have_just_lost_their_packs_replace_no_sound_ones`.

**Cost.** A check of sizes for each such version, so a rule prunes a moment later. An error on one of them holds the prune back.

**Later.** At first [only the oldest were checked](prune-looks-for-only-some.md), and [an error stopped the rule](unreadable-kept-pack-stops-a-run-at-its-quota.md).

**A regression.** A rule now pruned a moment after `persist` had returned, not before, and `Base.ARuleKeepsPruningUntilItIsEnded` failed. The test is unchanged: `persist` waits up to 3 s for the rule's checks.
