# A forked worker kept its dead parent's run

- **Found by:** a tester (a model), as `forked-worker-holds-run`.
- **How it showed:** The next job was refused for a live writer, until the lease ended.
- **Cause:** The child kept the parent's TCP sockets open. Only those within the host were closed at a fork.
- **Fix:** Every connection's socket is. One that is still connecting at the fork is not.
- **Test:** `test_a_child_keeps_no_connection_of_its_parent`.
