# A catalog that had gone back gave an older version, though nodes had notes of a newer one

- **Found by** a tester (a model): K14, P27; `lost-commit-is-silent`, `catalog-without-its-wal`, `catalogs-from-a-backup`, `old-disk-and-empty-catalog`.
- **Showed** as an older `newest` and a healthy status, after old disks, a backup of the catalogs, or the loss of their `-wal` files.
- **Cause:** nothing compared the nodes' notes with the records.
- **Fix:** a node's first batch carries its latest commit and its marked notes. A catalog that lacks one halts until `recover`.
- **Test:** `test_wrong_disks.py`: `test_a_catalog_that_lacks_what_the_notes_prove_does_not_answer`, `test_a_node_that_returns_with_the_note_of_a_lost_commit_halts_the_catalog`.
- **Cost:** a cold start waits for a quorum's notes, and a halt waits for the operator.
- **Design, and what was rejected:** [wrong-disks.md](../wrong-disks.md).
