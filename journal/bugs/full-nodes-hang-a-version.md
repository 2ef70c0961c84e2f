# A version that had filled some nodes waited for an hour

- **Found by:** a tester (a model), as C7 (`returning-node-hangs-a-version`).
- **How it showed:** A node was away for the first part of a version. Once it was back there was room in total, but the
  other three were full.
- **Cause:** Only versions that lacked a grant were ever judged.
- **Fix:** When full nodes hold back the first version and nothing can drain, the last holder of room is aborted after
  10 s, or the first if it is alone. A version that waits for a node's room gives way to another run after its deadline.
- **Test:** `tests/unit/commit/standstill_test.cpp`.
- **Cost:** The version is refused, not saved: its narrow stripes cannot be widened. The next try fits.
- **Open:** `narrow-stripes-fill-the-nodes`. No rule of granting can save such a version. Five of six nodes, filled to eleven twelfths, hold 2.75 nodes' worth of data,
  and their last twelfths take 0.33 more once the sixth is back. A version of 88% of the room has 3.23. Its size is not known while it is written, so to wait for the node
  in time would hold up every version that does fit. A fix must cut an open version's segments anew.
  `short-pause-aborts-a-version-that-fits` is the same with a pause of 1.5 s. Two more ways were dropped by argument. A wait of some seconds for the node, once a version has a third of the buffer,
  only moves the limit and stalls every large version at each fault. Stripes of full width without the absent node's shard would fit, but would commit with one spare shard where they now have two.
