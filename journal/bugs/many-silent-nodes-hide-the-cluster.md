# Dozens of silent hosts hid a cluster from a new client

- **Found by:** a check of the promises, as K58.
- **How it showed:** With 60 silent hosts in its file, a client often got "unavailable" after 30 s.
- **Cause:** It tried one at a time, and waited longer for each.
- **Fix:** While it has no map and no node has answered, each move from the second on dials twice as many more, and the
  search prefers those that have answered.
- **Test:** `test_a_new_client_finds_the_cluster_among_many_silent_hosts`.
- **Cost:** A few more connections when the first two tries fail.
