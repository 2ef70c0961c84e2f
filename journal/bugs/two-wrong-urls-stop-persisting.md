# Two wrong urls among four nodes stop all persisting

**Found by** CI, as a timeout of `test_no_node_publishes_in_a_new_archive_in_an_outage[2]`. On one crowded core it repeated in 6 of 40 runs.

**How it showed.** Two of four nodes named a new, empty archive. Every node's drain failed with "is seen by only 2 of the 4 nodes", for good.

**Cause.** A node compares its `url` with the others' at its first task in the archive, and remembers a majority. Two against two is none.
The test passed whenever one of the two right nodes had had a task before the others were restarted, which is usual but not certain.

**Fix.** A node whose archive has no entry of the cluster says so with its vote. Against such nodes, half are enough for an archive that has one.
A copy has the entries too, so it still takes a majority.

**Test.** `test_two_wrong_urls_among_four_stop_no_persisting` in tests/system/test_wrong_archive.py restarts all nodes, so it always meets the case.

**Cost.** The reply to two calls between nodes has three values.

**Tried.** At first one such vote was enough. A tester (a model) showed that two nodes could then persist into a copy, against one node with the real
archive and one with a new one. Every node must now agree or be such a node. `test_one_new_archive_does_not_let_half_of_the_nodes_use_a_copy` shows it.
