# `stage` called an unpersisted version damaged while disks failed its reads

- **Found by** a tester (a model), and staged by a developer (a model).
- **How it showed.** With read errors on three nodes, `stage` exited 1 with "the archive has no object". `get` and `verify` exited 6, and the version was whole once the disks answered.
- **Cause.** `stage` took every absence from the archive for damage, also of a version that had not drained yet.
- **Fix.** For such a version it reads the segment, and gives the reader's verdict.
- **Test.** `test_stage_does_not_take_failing_reads_for_damage` in `test_disks.py`.
- **Cost.** While some shards of an unpersisted version cannot be read, `stage` may read all of it through the client.
