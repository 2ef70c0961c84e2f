# A node with an old file could not start while the archive was away

- **Found by** a tester (a model).
- **How it showed.** All other nodes in its `cluster.toml` had retired. It waited for its folder to be confirmed, though the cluster was serving.
- **Cause.** It asked only the nodes in its file.
- **Fix.** If none of those answers, it asks the nodes in its folder's map, provided that the map gives it its own address.
- **Test.** `test_a_node_whose_file_lists_only_retired_nodes_starts_without_the_archive`.
- **Cost.** A folder from another cluster that has the same secret and this address passes if that cluster answers, and neither this one nor its archive does.
