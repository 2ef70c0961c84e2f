# Idle threads of other nodes could keep one from restarting

- **Found by:** a tester (a model), as a lead.
- **How it showed:** Nodes that had staged a version each kept 40 more threads than they need, for good. Under a `ulimit -u`
  that they share, those may be the ones that a restarting node lacks.
- **Cause:** Idle extras ended only in a process that had itself met the limit.
- **Fix:** Under a limit below 8,192 they end from the start, after 5 s without a job. While the others are busy, a node may
  still refuse to start, and name the limit.
- **Test:** `test_idle_nodes_under_a_low_limit_give_their_extra_threads_back`.
- **Cost:** Under such a limit, threads start again after each pause.
