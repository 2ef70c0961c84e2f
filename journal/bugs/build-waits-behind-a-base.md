# With no thread to spare, a commit waited behind another version's read of its base

- **Found by** a developer (a model), by reading, and then staged.
- **How it showed.** Near `ulimit -v`, with the archive 3 s away, a put of 1,000 bytes took 162 s while another run's version was built on an evicted base. With threads to spare it took 0.2 s.
- **Cause.** Near the host's limits a pool has one thread, and all builds shared one pool, as did all their ranges.
- **Fix.** Those with a base have pools of their own.
- **Test.** `test_nodes_with_no_thread_to_spare_commit_beside_a_read_of_a_base` in `test_host_limits.py`.
- **Cost.** Two more threads on each node. Versions on a base still take turns on such a host.
