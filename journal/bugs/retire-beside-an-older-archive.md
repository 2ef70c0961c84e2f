# Nodes retired with the only copy of a version that an older archive lacked

- **Found by** a tester (a model): `retire-beside-an-older-archive`.
- **How it showed.** The cluster had started on a backup, and said so. `retire` freed three nodes at once, and `recover --older-archive` then found the restart point lost.
- **Cause.** A retirement waited only for losses that a look had found, and no look begins before the catalog has been compared with the log.
- **Fix.** A node that is alive retires only once that comparison is done, the archive is not behind, and the log lacks no records.
- **Test.** `test_no_node_retires_until_an_older_archive_has_been_made_whole`.
- **Cost.** After a start of all nodes during an outage of the archive, a retirement waits for the archive or for `recover --without-archive`.
