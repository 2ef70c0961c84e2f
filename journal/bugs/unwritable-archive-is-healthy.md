# Status was healthy though the nodes could not write in the archive

- **Found by** a tester (a model).
- **How it showed.** After root had moved a directory archive, `cairn wait` exited 0, and nothing drained.
- **Cause.** A starting node checked an S3 server, but not a directory. A failing drain counts as an outage, which leaves the cluster healthy.
- **Fix.** A starting node checks its rights in `data/`, `log/`, `incarnations/` and `.Uploads/`, and again every 5 s until it has them.
- **Test.** `test_a_directory_that_the_nodes_may_not_write_is_not_healthy`.
- **Cost.** Four calls at a start. Rights that are taken away later, or only from deeper folders, still show only as a drain that is being retried.
