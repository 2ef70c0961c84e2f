# `reuse` locked a run out of its quota

- **Found by** a tester (a model): QU5, `reuse-locks-a-run-out-of-its-quota`.
- **How it showed.** With `reuse=9`, `--keep-last 3` and a quota of 4.5 versions, every save from the 11th on was refused. Without `reuse` all went through.
- **Cause.** Half of the blocks changed in each step, so the kept versions needed a part of nearly every older segment. Only three versions from a new row free those, and they no longer fitted.
- **Fix.** Under a rule that keeps only the last N, a version gets a lender only if N whole ones still fit after it. Runs that share a quota are reckoned with equal parts.
  Where the quota is too small for N + 1 whole versions, the run depends on `reuse`, and borrows as before.
- **Rejected.** Counting only the borrowed blocks: the quota would no longer bound the archive. Ending a row by the size of its changes so far: if four fifths change, a single loan already passes a quota of four versions.
- **Test.** `ArchiveQuota.ThatJustHoldsWholeVersionsAllowsNoLoan`, and the two after it for the bounds.
- **Cost.** In a quota of N + 1 to N + 2 versions, nothing is reused.

## The same in three more ways

A tester (a model) then locked runs out with `save --base` (15 of 23 in a random walk), with `reuse` beside a run of 1 kB under the same quota, and with a `--keep-every` that kept nothing.

- **Cause.** Only `reuse` asked, equal parts made the quota look too small for whole versions, and only a bare `--keep-last` was reckoned with.
- **Fix.** `save --base` got the same answer, which [was undone](save-on-base-fills-the-quota.md). Each run is reckoned with its own size and rule, and multiples count like pins.
- **A trap.** The size of a whole version was that of the last one that was sent whole. A folder that only grows would then have been sent whole where that no longer fits, and refused at 60% of its quota. The size now grows with the data (`ThatTheDataHasOutgrownAllowsALoan`).
- **Rejected.** Not to count what is dead in borrowed segments. Every run on bases could then hold twice its quota, and one with more dead bytes would still be locked out.
- **Tests.** `ArchiveQuota.ThatIsSharedWithASmallRunAllowsNoLoan` and `AllowsNoLoanUnderARuleThatKeepsMultiplesToo`.
- **A regression.** A neighbour was reckoned by its newest version, so a loan was denied where its older ones left no room for a whole version. A loan is now denied only if the base would fit whole (`ThatANeighbourLeavesNoRoomForAWholeVersionAllowsALoan`).
- **Left.** A version whose writer names a base and puts only the changes has to borrow, as the store has no way to write its segments anew (`put-on-base-locks-a-run-out-of-its-quota`).
  Under `--keep-within`, the number of kept versions is not known ahead.

## Open: data that grows is sent whole and refused

- **Found** by trying on `reuse` what a tester (a model) had found for `save --base`: `growing-reuse-is-sent-whole-and-refused`.
- **Cause.** It is a cost of the first fix, which the second brought to rules with `--keep-every` and to more shared quotas. The loan is denied when the version opens, by the size of its base, as its own is not known yet.
- **Why the fixes stay.** `reuse` sends everything at the end of each row, so such data is refused then in any case. Without them, data that fits whole is refused for good.
