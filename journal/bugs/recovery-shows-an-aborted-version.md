# A recovery from one member made an aborted version the restart point

- **Found by** a tester (a model).
- **How it showed.** The commit reached only the coordinator's disk. The others aborted the version, and then lost their disks.
- **Cause.** Every commit in the adopted records counted.
- **Fix.** If the records are not whole, the last commits for which no note, mark, bulletin or later commit speaks are unfit, and `recover` names them. They may have been acknowledged, so they are not dropped.
- **Tests.** `Surviving.ACommitForWhichOnlyOneMemberSpeaksIsUnfit`.
