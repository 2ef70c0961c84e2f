# `recover` exited 0 and left nodes with new disks waiting

- **Found by** a tester (a model), twice.
- **How it showed.** With a file from before they were added, or an `administer` credential, it said "Nothing to recover", and `status` asked for it again.
- **Cause.** Beside a serving catalog, only the command itself admitted them. It knew only the nodes of its file, and they cannot check an issued credential.
- **Fix.** The node that runs the recovery admits them too.
- **Test.** `test_so_does_an_administrator`.
