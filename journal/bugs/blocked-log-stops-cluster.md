# A log that nobody read stopped the cluster

- **Found by:** a tester (a model), as G1 (`blocked-log-stops-cluster`).
- **How it showed:** With the coordinator's standard output full, nothing was answered, and no other node took over.
- **Cause:** Lines were written on the thread that logged them.
- **Fix:** A thread of its own writes them, from a queue of 1 MiB. A caller waits up to 0.2 s for its line, and not at
  all while lines are overdue.
- **Test:** `test_nodes_serve_while_nobody_reads_their_logs` in tests/system/test_hosts.py.
- **Cost:** A switch of threads for each line. Lines beyond the queue are dropped and counted.
- **Tried:** spdlog's asynchronous logger was not used: it joins its thread at exit, so a blocked reader would hang the
  node's stop, and it loses the last lines before a crash.
