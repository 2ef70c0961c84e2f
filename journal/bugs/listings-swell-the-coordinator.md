# Many listings at once swelled the coordinator

- **Found by:** a tester (a model), as G15.
- **How it showed:** 200 ranks listed 1,000 versions, and a node with 32 MiB of `node_memory` grew by over 320 MiB.
- **Cause:** A page could have 4 MB, and any number of pages were made at once.
- **Fix:** A page ends at 256 KiB. A question with a long answer first takes a share of a budget, at the node that is asked
  and again at the coordinator, and holds it until the answer is sent. Other unsent replies are counted, and fail beyond
  their budget.
- **Test:** `test_many_listings_at_once_keep_a_node_small`, `Memory.UnreadRepliesAreBounded`.
- **Cost:** By default 16 listings run at once. This share and those of heads and handshakes took 3/64 of `node_memory` from
  incoming shards, and 1/64 each from bulk reads and the shared cache.
