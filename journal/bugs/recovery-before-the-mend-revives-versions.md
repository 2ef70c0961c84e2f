# A recovery just after `--older-archive` brought back discarded versions

- **Found by** a developer (a model), on reading the fix of [discarded versions](older-archive-revives-discarded-versions.md).
- **How it showed.** Three of four nodes lost their disks before the log was mended. After `recover --yes`, a version that only the backup had was listed again.
- **Cause.** The surviving records closed the gap, but only a mend voided the entries before it.
- **Fix.** Survivors of the incarnation that began after the gap, or of a later one, void those entries as a mend does.
- **Test.** `SurvivingAnOlderArchive` in `survivors_test.cpp`.
- **Cost.** None.
- **Still open:** `loss-before-the-mend-revives-versions`. If no copy of the catalog is left, nothing says which versions were discarded. The recovery reports the gap, and they come back unfit and pinned.
  To void the entries at once would lose the kept versions too. The first entry would have to name the discarded ones, which has not been tried.
