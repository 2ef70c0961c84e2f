# A node that came back too small left a version short of parity

- **Found by:** a tester (a model), as `repair-finds-no-room`.
- **How it showed:** A node returned empty and with 2 MiB, while the archive was slow. `cairn wait` timed out, though a node that had just been added was empty.
- **Cause:** Only a dead or leaving node gave up its slots. And with up to 16 nodes, the added node had a slot of its own, so it could not have taken another.
- **Fix:** An avoided node that lacks room after a repair gives its slots to spares, or trades with a node that neither has nor is owed anything unpersisted
  (`make_room` in `src/commit/groups.cpp`). An avoided node gets no slots back, so nothing moves to and fro. In a trade both stay listed in both slots,
  so a shard that was under way is still found, and counts for nothing until it is moved.
- **The same mistake:** When a slot's holder retired, a former holder moved up even if it had another slot of the group by then. That could also follow a stand-in's second turn.
- **Test:** `test_others_take_the_shards_of_a_node_that_returns_too_small`, and three in `tests/unit/commit/groups_test.cpp`.
- **Cost:** A small node that is added to a cluster of over 16 gets no slots of existing groups while writers avoid it.
- **Left:** Repair waits for the drain if every other node has a shard of the segments, or if the node is too nearly the others' size to be avoided.
