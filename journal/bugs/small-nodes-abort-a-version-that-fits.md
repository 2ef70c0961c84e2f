# Nodes that take no shards drew writers to their groups

- **Found by:** a tester (a model).
- **How it showed:** On 64 nodes of which 8 were small, a version of 73% of the free room was aborted, with the large nodes 26 to 100% full.
- **Cause:** A group's fill was the mean over all its slots, and a node that takes nothing is empty.
- **Fix:** Only nodes that take new segments count, and each 4% of fill makes one weigh e times as much. The plain maximum was not chosen: a few full nodes are in most groups, and all of those would then look alike. The same case now ends with the large nodes 61 to 78% full.
- **Test:** `NodesThatTakeNothingDoNotMakeAGroupLookEmpty` in `tests/unit/client/placement_test.cpp`.
