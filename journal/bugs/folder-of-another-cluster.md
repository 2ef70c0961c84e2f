# One folder of an earlier cluster overwrote the catalog

- **Found by** a tester (a model): `folder-of-another-cluster`, `spare-of-another-cluster`.
- **Showed** as a halted cluster, whose fences, rules and credentials were gone after `recover`.
- **Cause:** a folder did not name its cluster, so the stranger won by its higher ballot.
- **Fix:** folders, disks and the archive name their cluster, and a node compares them before it uses anything.
- **Test:** `test_wrong_disks.py`: `test_one_folder_of_another_cluster_costs_nothing`, `test_a_folder_of_0_3_0_is_told_even_with_no_catalog_in_it`, `test_a_disk_for_shards_is_checked_too`.
- **Cost:** a new file, `cluster-name`. While the archive is away, a starting node waits for another with the same name.
- **Design, and what was rejected:** [wrong-disks.md](../wrong-disks.md).
