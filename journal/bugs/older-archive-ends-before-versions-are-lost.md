# `recover --older-archive` ends before versions show as lost

- **Found by** a tester (a model).
- **How it shows.** The command exits 0 and names no version. Those that are in neither the buffer nor the backup show as `committed`, for 12 to 44 s beside a drain at 3 MB/s, and for under a second with a fast, idle archive. A read of one fails meanwhile, and gives no wrong bytes.
- **Cause** (read, not proved). The command waits only for the log to be mended. Versions that the backup lacks are drained again, and only that drain finds that the buffer lacks them too.
- **Tried and undone.** The command waited for those drains, and exited 6. Uploads of buffered versions go first, and may take hours. And a mend read through the nodes with 2 s of patience, which an archive that needs a second for each request never met.
- **Fix.** The look that the log's mend already waits for also asks the nodes for the shards, and records the verdict. A mend does the same before it uploads. The command then names the lost versions, and warns of those that a silent node leaves open.
- **Not covered.** That look is a sample of about 1,000 packs, so it can miss a few absent packs of a far larger version.
- **Test.** `test_the_order_names_what_is_lost_though_nothing_drains`.
