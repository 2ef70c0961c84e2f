# `stage` failed in an empty buffer with several small nodes

- **Found by:** a tester (a model), as `stage-fails-beside-small-nodes`.
- **How it showed:** With four large and four tiny nodes, a version that had just been saved there could not be staged: exit 5. With one tiny node, its segments were read from the archive after `stage`.
- **Cause:** A segment's owner was chosen among all nodes that are up, also those that writers avoid.
- **Fix:** `owner_of` ranks avoided nodes after the others.
- **Test:** `test_small_nodes_do_not_stop_staging`.
- **Cost:** Avoided nodes no longer share the reads from the archive. When a node becomes avoided, its staged copies are fetched again.
