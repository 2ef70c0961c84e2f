# A job that tried again kept a version at full nodes for ever

- **Found by:** a tester (a model), as `retrying-job-keeps-full-nodes-stuck`.
- **How it showed:** A version had filled the other nodes while one was away. It never ended, and each save of a second job was aborted after 10 s.
- **Cause:** Every 10 s the last holder of room was aborted. The next try was granted room and was the last again.
- **Fix:** Until the first version takes more room, only versions that were open at the first such abort can follow (`next_at_full_nodes`).
  Each abort gives all that wait their 10 s anew, since the nodes have yet to delete the victim's shards.
- **Test:** `AJobThatTriesAgainDoesNotKeepAVersionAtFullNodes` in `tests/unit/commit/standstill_test.cpp`.
- **Cost:** None known.
