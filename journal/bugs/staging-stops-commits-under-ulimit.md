# Near the host's limits, a commit waited for a drain

- **Found by:** a tester (a model), in [the fix for limits on threads](thread-limit-kills-nodes.md).
- **How it showed:** Under `ulimit -v`, with a slow archive and 160 runs being staged, a version waited minutes for its index.
- **Cause:** Staging had taken all extra threads. The one pool for the coordinator's tasks was left with its first, which a
  drain held.
- **Fix:** Index builds, repairs and publications each have a pool, and so a thread, of their own.
- **Test:** `test_nodes_with_no_thread_to_spare_commit_beside_a_long_drain` in tests/system/test_host_limits.py.
- **Cost:** Three more sleeping threads on a node.
- **Left:** From reading the other pools: none waits for itself. With no thread to spare, sweeps and small drains still queue
  behind a large drain. An index build, or a load of shared pages, queues behind one that reads a page from the archive.
