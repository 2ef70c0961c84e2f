# Lost versions counted against the archive quota

- **Found by** a tester (a model): QU1, `lost-versions-fill-the-quota`.
- **How it showed.** After `recover --older-archive`, a run that took a fifth of its quota was refused its next checkpoint.
- **Cause.** A version that neither tier can give stays persisted in its record, as its packs may return, and the sum went by that.
- **Fix.** `own_archive_bytes` gives none for a version that is shown as lost.
- **Test.** `ArchiveQuota.CountsALostVersionOnlyOnceItIsBack`.
- **Cost.** What is left of such a version's packs is not counted until it is pruned or whole again.
