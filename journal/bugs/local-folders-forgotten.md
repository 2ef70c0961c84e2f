# `up` lost sight of nodes' folders

- **Found by** a tester (a model): O11, S6; `up-resize-forgets-moved-folders`, `moved-cluster-forgets-added-nodes`.
- **Showed** as nodes on new, empty folders, and advice to `recover`.
- **Causes:** `up --nodes` looked for data only in DIR. `add` wrote a relative folder as an absolute one.
- **Fix:** a cluster with any folder or disk elsewhere counts as having data. `add` copies paths as they are written, and `up` refuses a missing folder whose data is in DIR.
- **Tests:** `test_whose.py`: `test_up_keeps_folders_that_lie_elsewhere`, `test_an_added_node_moves_with_its_cluster`.
- **Cost:** none.
