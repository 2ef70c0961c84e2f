# A read error deleted sound shards

- **Found by** a tester (a model): P9 and P10, `read-errors-delete-shards` and `read-errors-at-start-delete-shards`.
- **How it showed.** Eight seconds of EIO on storage that the nodes share, or a start during it, lost an unpersisted version.
- **Cause.** `Reader::serve` took any failed read for damage, and the janitor deleted the emptied file. The scan at a start showed unreadable pages as zeros, and cut the file there.
- **Fix.** An unreadable shard is set aside: missing for repair, kept on disk, tried by every read and by the scrub, and answered with `io`, which no reader takes for absence. A file that the start could not read whole is left alone and scanned again.
- **Test.** `Unreadable.*`, and `test_shards_that_cannot_be_read_are_not_lost`. `Damage.AnUnreadableOrShortFileCostsOnlyTheShardsRead` now expects `io` for EIO.
- **Cost.** Such bytes take room until another copy is on that disk or the version leaves. `verify` counts the shard as missing, not as bad.
