# Slots never left their racks

- **Found by:** a tester (a model).
- **How it showed:** After two nodes of 16 racks of two had retired, their neighbours had twice the load (`retired-nodes-overfill-their-racks`). Four added racks stayed half used (`added-racks-stay-half-used`). Versions of 70 and 80% of the free room were aborted.
- **Cause:** A slot could go only to a rack with no slot in its group, since a segment may use both slots. That held even with no segment to protect.
- **Fix:** While all nodes are up, no version is open and the archive has all the others, a slot may go from a rack with more than its share of the group to one with less. Its former holder stays listed, as after any move.
- **Wrong guess:** That even loads would do. They came first, and left ten or more of 32 groups with stripes of 7 in place of 8. A rack that is a whole slot off its share is now evened out whatever the loads.
- **Left:** A cluster that is never idle keeps its uneven groups, and `status` counts its room as if they were even (`busy-cluster-leaves-new-racks-unused`). Each idle quarter of a second moves one slot of each group.
- **Test:** `RacksThatHaveShrunkShedSlotsOnceTheBufferIsUnused` and `NewRacksGetTheirShareOnceTheBufferIsUnused` in `tests/unit/commit/groups_test.cpp`.
