# A test of the drain's loop and its read-backs

A tester (a model) that had not written [the change](full-archive.md) tried to make it evict a last good copy, or fail a reader. It used one machine with a load of 120 to 400, and the object service.

| Tried | Cases | Outcome |
|---|---|---|
| A pack of a restart point gets wrong bytes. The buffer has it as written, as staged, or as a reader's copies. One large writer then needs nearly all room, on 4 or 6 nodes, with a node paused or restarted, or all restarted | 12 | Each was mended in the archive |
| The same with 24 small runs in place of that writer, on up to 9 nodes, also with the coordinator killed | 24 | No loss. The 6 that were held as written were mended. The 18 copies were not yet, but were still readable, and `evict` then mended them. Two of those were repeated before the change, with the same result |
| The pack is a base's, which the restart point borrows, with and without staging and a failover | 4 | Each was mended |
| 8 and 40 readers of evicted versions of 8 MiB, with a timeout of 20 s, beside a job that waits for an archive of 12 MB/s | 2 | All got the right bytes, the last after 30 and 162 s. Stalls stayed at 4.0 to 6.4 s |
| A restore of 40 MiB beside that job | 1 | 9 s, so it is not held to the readers' share |

From reading only: a read-back asks every node about each segment of which it finds no shard, and has up to one part for each node. For a partly evicted restart point, that grows with the square of the cluster's size.

The tests of the effort's old balances are gone with them. The new ones demand an outcome in their place, and no other test of this change was loosened.

Not tried: a directory as the archive, a distant one, 2,000 small runs, disks that are missing, and the figures for the effort.
