# With no thread to spare, no node could coordinate

- **Found by:** a tester (a model).
- **How it showed:** Other processes had taken what `ulimit -u` left. After the coordinator's death each winner resigned at
  once, about 30 times a second. `verify` exited 1, and named the limit.
- **Cause:** Two pools were made when needed, and so needed a new thread: the one that writes a term's changes, and the one
  that fetches entries of the log.
- **Fix:** The writer starts with the node. The log is fetched on the caller's thread if no other can start.
- **Test:** `test_nodes_whose_spare_threads_others_have_taken_fail_over`.
- **Cost:** One more idle thread in each node.
