# A read reports damage while the node with the only staged copy is down

- **Found by** a tester (a model): `down-nodes-staged-copy-is-called-damage`.
- **How it showed.** A version was evicted and staged, a node went down, and a purge took the packs. `get` exited 1 instead of 6. The version was whole once the node was back.
- **Cause** (by reading). `SegmentReader::finish` asks the nodes with the shards, and then the segment's owner among the usable nodes. It takes two absences for damage, though the staged copy is on the former owner.
- **Open.** No fix was built. Nothing records which nodes have staged copies, so the reader cannot tell this case from a real loss. Two rules were weighed: wait while the segment's first owner is down, or while the record says that it drains again. Both make a read of data that is really gone wait out its deadline, and exit 6, for as long as a node is down. That read now names the missing object at once. A right fix needs the coordinator to know what each node has staged.
- **Test.** The script of that name in `tests/known_bugs`.
