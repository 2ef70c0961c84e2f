# With the archive lost, the last folder was shut out

- **Found by** a tester (a model): `lone-survivor-never-starts-on-an-empty-archive`, `blank-nodes-found-a-cluster-beside-a-survivor`.
- **How it showed.** Its node waited for good. If the blank nodes were enough, they founded a new cluster that said "no such run".
- **Cause.** A folder needed the archive or another folder to confirm it. And a first catalog asked only whether the archive was unused.
- **Fix.** No first catalog is founded while a node that answers has a cluster's name. `recover --yes` admits the remaining folders if the archive is empty, or their catalog descends from it.
  A folder with no catalog follows one that has passed.
- **Wrong first.** Blank nodes were simply not counted. A tester (a model) then had two folders of another cluster vouch for each other, and serve: `test_two_folders_of_another_cluster_*`.
- **Test.** `test_the_last_folder_is_taken_by_a_recovery`.
- **Left.** Blank nodes that start first on an empty archive cannot know of the others. The manual gives the order.
