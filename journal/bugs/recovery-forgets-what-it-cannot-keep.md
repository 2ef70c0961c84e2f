# A recovery forgot what it could not keep

**Found by** a tester (a model), twice.

**How it showed.** `recover` named a version as committed and gone, and `outcome` then exited 3, "never began". And a run whose deletion had not reached the archive came back without its rule, and with no word.

**Cause.** The first fact went only into the report's text. The second went nowhere.

**Fix.** The commit is noted in the run's log, which `outcome` reads and which outlasts the next recovery. The report names each deletion that it undoes.
The tester suggested records in the state `lost`. We did not make those: a lost version's packs are deleted, and after a recovery from a damaged log they may be what a kept version borrows.

The next tester (a model) found the first answer too sure: it said "had committed" of every attempt at that ID, and still denied the commits behind the 32 that the archive hears of. It now says that the records up to that version are lost.

**Left.** See [the note's loss](repeated-recovery-denies-a-lost-commit.md) and [commits that the archive had not heard of](outcome-is-wrong-after-a-lost-backlog.md). The undone deletion's rule must be set again.

**Test.** `tests/system/test_recovery_notes.py`.
