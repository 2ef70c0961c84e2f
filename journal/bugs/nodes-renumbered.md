# Nodes took other numbers when cluster.toml was edited

- **Found by** a tester (a model): O4, G4; `nodes-listed-in-another-order`, `deleted-node-entry-loses-versions`.
- **Showed** as whole versions called lost after entries were sorted or one was deleted. The `recover` that was advised deleted them.
- **Cause:** a node's number was only its position in the file.
- **Fix:** `OwnDisks` writes the number in the folder and on each disk, and compares the file with the kept map, which covers folders of 0.3.0. The node exits 7.
- **Tests:** `test_whose.py`: `test_a_node_keeps_its_number`, `test_disks_that_were_swapped_are_refused`.
- **Cost:** a new file, `node-name`. A host that returns under a new number needs emptied folders.
