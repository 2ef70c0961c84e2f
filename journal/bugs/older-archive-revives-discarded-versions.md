# A backup brought back versions that the cluster had gone back from

- **Found by** a tester (a model): `older-archive-revives-discarded-versions`.
- **How it showed.** The operator went back to Monday's backup, and later restored Tuesday's with `recover --older-archive`. The archive alone, and the next recovery, gave Tuesday's last version as the restart point.
  If Tuesday's log was the longer, `--older-archive` was refused.
- **Cause.** An older archive was taken for a prefix of the catalog's log, and told by its length alone.
- **Fix.** An incarnation whose entries begin just after a gap may never have read what came before. Once the log is mended, that counts only as far as it is repeated.
  A log that ends with an earlier incarnation's entry may be taken whatever its length. The cluster then leaves a gap after it, so readers are in doubt until the mend.
- **Test.** `test_discarded_versions.py`.
- **Cost.** The packs of those versions stay, and a recovery names their folders. No format changes.
