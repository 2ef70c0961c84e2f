# A lost entry of the log cost a version, or hid it

- **Found by** testers (models): P17, P18, S3, S7, R6; `lost-log-entry-costs-version`, `lost-log-end-is-silent`, `run-in-a-gap-starts-afresh`, `trial-recovery-spoils-the-backup`, `archive-listing-hides-a-gap`.
- **How it showed.** A version with whole packs was "not found" after `recover`, a job started afresh, and `ls --archive` passed over it. A lost or replaced last entry showed no gap at all.
- **Cause.** The entry was the only record of a version. Only the archive's reader heeded a gap, and only in some queries.
- **Fix.** Each persisted version's record is also stored alone, after its entry. A recovery or a reader lists `data/`, takes in the copies that the log lacks, and counts them as a gap. Folders with no record are named by `recover`,
  and make a reader's listing fail. After a recovery over a gap, what it may hide is `Lost` until `recover --accept-gap`.
- **Test.** `test_lost_entries.py`.
- **The first fix broke two things,** as a tester (a model) found. The copies' folder sorted after `log/`, so a backup of a busy cluster got copies without entries (`backup-of-a-busy-cluster-has-a-gap`); it now sorts first.
  A prune made new copies, for which a full archive had no room (`record-copies-use-up-the-reserve`); it now only rewrites those that exist, and goes on if that fails.
- **Cost.** One more small object and round trip for each persisted version. A reader of the archive alone lists `data/` once. Two fields in `ClusterRecord`.
- **Not taken.** A copy inside the version's folder: purges and sweeps would treat it as a pack. A chain of digests does not show a replaced last entry.
- **What is left.** A mark or prune in a lost last entry leaves no trace.
