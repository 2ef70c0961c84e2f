# A restore that could not begin had still taken the run over

Found by a tester (a model): `restore-still-fences`, and the rest of [`refused-restore-fences-the-job`](refused-restore-fences-the-job.md).

**How it showed.** `restore --take-over` failed for a read-only file system, a link that leads nowhere, or its job's outdated pick, and the run's job was fenced for good.

**Cause.** The check before the claim followed links, and never asked whether a folder that exists can be written. The pick was looked at only after the claim.

**Fix.** The check asks both. The claim names the attempt and the rank count, so the coordinator refuses it in the same step in which it would fence.

**Test.** `test_a_restore_*_takes_no_run_over` in tests/system/test_owners.py. The three for this bug fail without the fix, and passed ten runs of ten with it. A tester's `refused-restart-fences-the-job` passes too.

**Cost.** A late rank that claims the run for a restart is refused an outdated pick even while another rank reads it through `peek`.

**Rejected.** Claiming only once the folder is ready: the old job could commit between the pick and the claim, and the restore would then have to fail after it had fenced.
