# A fence that waited for the log kept a restarted cluster from reading it

- **Found by** a tester (a model): `waiting-fence-blocks-the-comparison`. It came with 970e15f.
- **How it showed.** The archive was full or read-only, and came back 20 s after the nodes. Restarts waited for ever, and status asked for the archive.
- **Cause.** Once the fence was due, the first comparison with the log became an append, which failed.
- **Fix.** Nothing asks for an entry of its own before the log has been compared.
- **Test.** `test_a_fence_that_cannot_be_logged_holds_up_no_cold_start`.
- **Cost.** None.
