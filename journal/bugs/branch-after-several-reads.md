# A branch after several reads cost the good version

- **Found by:** a tester (a model), in the first build of [the rules](../history-rules.md): `branch-after-a-restart-keeps-the-blow-up`, `branch-after-a-search-back-keeps-the-bad-step` and `get-of-the-mesh-makes-a-branch-abandon-the-run` were new with it. `open-of-the-mesh-outranks-the-restart` and `note-outdates-the-restore-before-a-branch` fail on 0.5.0 too.
- **How it showed:** A job read the blow-up and then a good step, or its state and then a mesh, and saved with `branch`. The wrong one became the parent, and `--keep-last` deleted the right one.
- **Cause:** The store sees reads, but not which became the state. The fix for [the guessed parent](parent-was-guessed-from-step-and-base.md) only ranked them anew.
- **Wrong guess:** That too late a parent is harmless. It keeps the blow-up among the last N, in the good version's place.
- **Fix:** The record lists the other versions that the job read, and the one that the step points to. While the branch is among the last N, a rule keeps the last N of each such line. The ranking also prefers a read that fits the step, and passes over notes.
- **Rejected:** Refusing such a branch. It comes after hours of work, and the job has no way to name its parent. An option for that would be exact, but is new in five interfaces.
- **Test:** From `AReadThatFitsTheStepOutranksARestoreThatDoesNot` to `ALookAloneDoesNotCostTheStepBeforeABranch` in tests/unit/commit/line_test.cpp.
- **Cost:** A few more versions, for N saves.
- **Left:** The parent can still be the wrong one, which `history` and a restart past the branch then follow.
- **Why it stays:** `branch-follows-the-last-read` restores its state and then a mesh. A job that tries step 200, finds it bad and goes on from 100 makes the same calls. Only an option that names the parent can serve both.
- **Since 0.7.0** [one rule](../never-choose-a-parent.md) replaces this fix, and ends what it left open.
