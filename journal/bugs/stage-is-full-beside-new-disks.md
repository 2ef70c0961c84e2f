# `stage` took a node's new disk for a full buffer

- **Found by** a developer (a model), while it made a test stage its case. A reader (a model) had suspected it of plain kills, which keep the copies.
- **How it showed.** Exit 5 for 24 MiB in an idle buffer of 1 GiB, when one node came back with an empty folder between the passes of a `stage`. With no pauses to stage that, 40 such returns did not show it.
- **Cause.** [A node's second fetch of a segment](stage-is-full-while-nodes-restart.md) counted as proof that it had pushed the first copy out.
- **Fix.** It counts only if the node has not restarted from the start of the one pass to the end of the other. The other nodes' fetches count as before, so a version that does not fit is still refused.
- **Test.** `test_nor_do_nodes_that_go_between_its_passes[with its disk]`.
- **Cost.** Two small questions to each node for each pass after the first. A silent node can hold each up for 2 s.
