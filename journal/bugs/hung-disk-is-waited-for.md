# A node whose disk hung was waited for

- **Found by** a tester (a model): T2, T11, T12, T13 and C5, with `hung-shard-hides-the-archive`, `dying-disk-aborts-commit`, `hung-disk-uses-up-all-tasks`, `hung-staged-copy-stops-reads`, `hung-disk-hangs-the-commit` and `hung-disk-stops-cold-reads`.
- **How it showed.** With one node's disk hung, evicted and staged reads, commits and at last the drain stopped for up to an hour, with status healthy.
- **Cause.** The node went on giving signs of life, and those are what every wait goes by.
- **Fix.** `StallWatch` reports a disk call that has run for 10 s. The coordinator counts that node as down. The node then fails the calls that wait for it, and sends its writers to other homes. It keeps its vote and answers status. The coordinator decides, and sets aside only one node: if each went silent by itself, a stall of shared storage would abort open versions.
- **Test.** `test_hung_disks.py`, `Margin.OneNodeAtMostIsSetAsideForItsDiskAndOnlyIfItCanBeSpared`.
- **Cost.** A field on the wire, and a lock for each disk call and each call for shards. The first 10 s are still waited out. One hung disk takes all of its node's disks out of use. A second hung node, or a disk that crawls but answers within 10 s, is still waited for.
