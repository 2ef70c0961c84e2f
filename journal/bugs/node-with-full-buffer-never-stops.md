# A node that was stopped while a put waited for an eviction never exited

- **Found by** a tester (a model): `node-with-full-buffer-never-stops`.
- **How it showed.** After SIGTERM in a checkpoint, the node closed its port and kept its folder locked.
- **Cause.** The stopped `EvictionGuard` held every eviction back, and the node waited for its puts to end.
- **Fix.** A put that needs an eviction fails as unavailable when nobody can be asked: at a stop, or after 3 s without a coordinator.
- **Test.** `test_a_node_stops_while_puts_wait_for_eviction` in `test_room_ahead.py`.
- **Cost.** None at a stop. With no coordinator, a full node keeps no copy of what it reads from the archive.
