# A recovery just after `--older-archive` brought back discarded versions

- **Found by** a developer (a model), on reading the fix of [discarded versions](older-archive-revives-discarded-versions.md).
- **How it showed.** Three of four nodes lost their disks before the log was mended. After `recover --yes`, a version that only the backup had was listed again.
- **Cause.** The surviving records closed the gap, but only a mend voided the entries before it.
- **Fix.** Survivors of the incarnation that began after the gap, or of a later one, void those entries as a mend does.
- **Test.** `SurvivingAnOlderArchive` in `survivors_test.cpp`.
- **Cost.** None.
- **Mended since:** [the case with no copy of the catalog](loss-before-the-mend-revives-versions.md).
