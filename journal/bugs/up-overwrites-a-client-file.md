# `cairn up` overwrote a `client.toml`

- **Found by** a tester (a model).
- **How it showed.** In a folder with a `client.toml` and no `cluster.toml`, such as a user's own, the credential for another cluster was lost.
- **Cause.** `up` looked only for `cluster.toml` and nodes' folders. `init` looks for both files.
- **Fix.** It refuses that folder.
- **Test.** `test_up_spares_another_clusters_client_file`.
- **Cost.** After a crash between the writes of the two files, the first must be deleted by hand.
