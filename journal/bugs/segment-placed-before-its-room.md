# Ranks that had waited for a large node went to the small ones

- **Found by:** a tester (a model), as `version-hangs-on-small-nodes-after-a-restart`.
- **How it showed:** On three large and two small nodes, a version that began while a large one was away hung or was aborted after its return, in a nearly empty buffer.
- **Cause:** A segment was placed before its wait for room. Room then came from the large nodes, and each waiting rank sent a segment to the small ones.
- **Fix:** After the wait, a segment is placed again if one of its nodes takes no new segments any more.
- **Test:** `test_ranks_that_waited_for_a_large_node_do_not_go_to_the_small_ones`.
- **Cost:** A look at the map for each segment.
