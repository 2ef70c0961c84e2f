# `recover --older-archive` ends before versions show as lost

- **Found by** a tester (a model).
- **How it shows.** The command exits 0 and names no version. Those that are in neither the buffer nor the backup show as `committed`, for 12 to 44 s beside a drain at 3 MB/s, and for under a second with a fast, idle archive. A read of one fails meanwhile, and gives no wrong bytes.
- **Cause** (read, not proved). The command waits only for the log to be mended. Versions that the backup lacks are drained again, and only that drain finds that the buffer lacks them too.
- **Open.** No fix was tried. The command would have to wait for those drains, or look for each version's shards itself.
- **Test.** `older-archive-ends-before-versions-are-lost` in `tests/known_bugs/scripts`.
