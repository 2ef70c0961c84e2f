# A version that was said to fit hung on nodes of two sizes

- **Found by:** a tester (a model), as G3, O9 and O17 (`uneven-nodes-stall-a-version`, `smaller-nodes-stop-checkpoints`,
  `one-small-node-and-one-stopped`).
- **How it showed:** `advise` said yes and `put` waited for an hour with nothing to drain. With one small node, its
  shards were left out, so the open version had none to spare.
- **Cause:** The capacities were added up, but a stripe puts equal shards on its nodes.
- **Fix:** Every node counts as the smallest that is used, and the smallest are avoided when the others hold more
  without them (`node_use`). A successor adds no room beside its predecessor.
- **Test:** `tests/system/test_unequal_nodes.py`, and `WhatTheSmallestNodeCannotTakeIsRefused` in
  `tests/unit/commit/standstill_test.cpp`.
- **Cost:** An avoided node's room and link are idle, and so is a large node's excess. On unequal nodes, a version that
  can never fit is refused after 2 s. Beyond 16 equal nodes, a version of few segments that needs over nine tenths of
  the buffer may still fill some nodes first; it is then refused within 10 s.
- **Tried:** Avoiding a node only once it is full was rejected on paper: segments that are under way cannot be placed
  again, and two full nodes stop them.
