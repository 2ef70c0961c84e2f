# The early repair, tested

A tester (a model) that did not write it ran 40 drawn trials on 12, 18 or 22 nodes, with two or three parity shards and the drain held.
As many nodes as there are parity shards died under five writing ranks: together, in turn, with the coordinator, with one back on an empty disk, or beside a further node that paused during the commit.
At the acknowledgement, one fewer than that died again, and the version was read. Once all were back and repaired, it and its predecessor were read without as many nodes as the parity covers.

**No version was lost, and no byte was wrong.** 39 trials committed, in at most 4.3 s.

**One was aborted after 72 s, though it could have been saved.** Three of 12 nodes with three parity shards died, and a fourth paused for about a second. The margin then needs a different shard on each of the nine that are left.
No repair failed, and none reached that margin. It recurred when that trial was repeated. The cause was not found; the suspect is a node that was sent two shards of a stripe.

Not tried: racks, full buffers, slow links, versions on a base, and more than 22 nodes. Of the changed tests, only `flight_test`'s diff was seen, and not reviewed.
