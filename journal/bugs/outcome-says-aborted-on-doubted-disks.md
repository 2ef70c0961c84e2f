# `outcome` said "aborted" while the disks might be old

- **Found by** a tester (a model).
- **How it showed.** All disks were put back to between a job's two attempts, and the archive was out. `outcome` with no `--attempt` exited 4, though the second attempt was persisted.
- **Cause.** Until the catalog has been compared with the archive, only "not found" was held back. But "the latest attempt" also says that there is no later one.
- **Fix.** That answer waits too, if the attempt is aborted or lost.
- **Test.** `test_nor_does_an_aborted_attempt_pass_for_the_latest`.
