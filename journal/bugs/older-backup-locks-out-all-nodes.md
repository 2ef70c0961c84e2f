# No node started with a copy of the archive from before a recovery

- **Found by** a tester (a model): `older-backup-locks-out-all-nodes`.
- **Showed** as exit 7 from every node, with advice to empty its folder.
- **Cause:** each recovery draws a new name, so the older copy looked like another cluster's.
- **Fix:** an archive that ends in an earlier incarnation no longer decides. Most of all listed nodes must have the name, so two strangers' folders cannot pass. The advice is to move a folder aside.
- **Test:** `test_whose.py::test_nodes_start_with_an_archive_from_before_their_recovery`.
- **Cost:** a stranger's folder of a later incarnation now waits, and says so in status, where it exited.
