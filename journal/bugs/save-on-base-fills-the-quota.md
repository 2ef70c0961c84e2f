# Open: `save --base` can lock a run out of its quota

- **Found by** a tester (a model): QU5, `save-on-base-locks-a-run-out-of-its-quota`.
- **How it shows.** If 60% of 200 small files change in each step, `--keep-last 3` fills a quota of 4.2 versions, and every later save exits 5.
- **Cause.** As [for `reuse`](reuse-fills-the-quota.md): borrowed segments count with their replaced bytes, and only later saves push the borrowers out.
- **Tried and undone.** The coordinator denied the loan where it denies that of `reuse`, and `save` then sent everything. 78 random walks had no refusal, where 15 of 23 had had one. Another tester (a model) then found three regressions:
  - A folder that grew from 10 to 13 MB in a quota of 21 MB, or past its buffer quota, was sent whole and refused for good.
  - So was a constant folder beside a run whose older versions were larger than its newest.
  - A folder in which one byte changed took 30 MB, not 10, and its saves stopped in an outage.
- **Why it failed.** The choice is made when the version opens, before anyone knows its size or how much of its base it replaces. A mostly constant folder is what `--base` is for, so these were worse than the bug.
- **What might work.** `save` could choose after it has compared the digests, from the dead bytes that it would keep. That needs the base's segments of all ranks, and a new call.
- **Test of the undoing.** `ArchiveQuota.ThatJustHoldsWholeVersionsLetsAFolderBorrow`, which replaces a test of the opposite.
