# A late copy of an entry let an ousted batch job back in

- **Found by** a developer (a model), by reading. It was shown only in a unit test.
- **How it showed.** If a copy of an old entry landed in the log behind a take-over's, a recovery forgot [which batch job was shut out](recovery-lets-an-ousted-batch-job-save.md).
- **Cause.** The list of the last entry in the log counted.
- **Fix.** An entry's list counts only with a fence that its catalog has not logged before. A job is ousted only together with a new fence.
- **Wrong guess.** That `made_at` would tell a late copy. Only entries with lasting keys have it.
- **Test.** `Site.ALateCopyOfAnEntryLetsNoOustedJobBackIn`.
