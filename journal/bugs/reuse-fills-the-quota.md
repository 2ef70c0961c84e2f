# `reuse` locked a run out of its quota

- **Found by** a tester (a model): QU5, `reuse-locks-a-run-out-of-its-quota`.
- **How it showed.** With `reuse=9`, `--keep-last 3` and a quota of 4.5 versions, every save from the 11th on was refused. Without `reuse` all went through.
- **Cause.** Half of the blocks changed in each step, so the kept versions needed a part of nearly every older segment. Only three versions from a new row free those, and they no longer fitted.
- **Fix.** Under a rule that keeps only the last N, a version gets a lender only if N whole ones still fit after it. Runs that share a quota are reckoned with equal parts.
  Where the quota is too small for N + 1 whole versions, the run depends on `reuse`, and borrows as before.
- **Rejected.** Counting only the borrowed blocks: the quota would no longer bound the archive. Ending a row by the size of its changes so far: if four fifths change, a single loan already passes a quota of four versions.
- **Test.** `ArchiveQuota.ThatJustHoldsWholeVersionsAllowsNoLoan`, and the two after it for the bounds.
- **Cost.** In a quota of N + 1 to N + 2 versions, nothing is reused.
- **Left.** Under other rules, the number of kept versions is not known ahead, and `reuse` is as it was.
