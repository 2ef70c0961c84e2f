# A job's lost save passed for later than what it did after the recovery

- **Found by** trying a suspicion about [the dates of reads](batch-job-is-refused-after-its-own-save.md). That was about a deleted version, but `rm` and prunes spare the newest. A recovery can take it.
- **How it showed.** A job's version 3 was lost. The job restored version 1 and saved that folder. The save passed as the successor of version 2, and with `--history branch` it left version 2 on the line.
- **Cause.** A read was dated by the ID above all readable and open versions, which was 3 again. So the lost save seemed later, and outdated the restore.
- **The same mistake elsewhere,** shown in a unit test. A job with its own IDs lost 10 and 20, and then saved 5. Its save of 15 was refused, because the lost 10 passed for its last save.
- **Fix.** A read is dated above lost versions too. A lost save yields to one that its job has made since, under any ID.
- **Tests.** `Lines.ARestoreOutdatesItsJobsLostSave`, `Lines.ASaveOutdatesItsJobsLostOnesWithHigherIds`.
