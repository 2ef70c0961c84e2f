# An old loss in the archive kept a version at full nodes for ever

- **Found by:** a tester (a model), as `old-purge-keeps-full-nodes-stuck`.
- **How it showed:** Long after a purge, a version that had filled some nodes was neither saved nor refused.
- **Cause:** Any version with a loss counted as one whose mending would free room, also if the nodes kept nothing for it.
- **Fix:** Only those count that the nodes are told to keep.
- **Test:** `ALossThatNodesKeepNothingForIsNotWaitedFor` in `tests/unit/commit/standstill_test.cpp`.
- **Cost:** None known.
