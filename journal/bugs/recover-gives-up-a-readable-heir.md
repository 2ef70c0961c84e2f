# `recover` gives up a readable version whose base is lost

- **Found by** a tester (a model), twice in random faults: a version read back whole, and a second later `recover` gave it up.
- **How it shows.** Each run's version 2 borrows one small block from its version 1, and neither is persisted. Three of six nodes lose their disks. `get` gave every block of version 2 in 7 of 10 runs, and `recover` then marked all seven `lost`, after which they cannot be read. If version 2 writes that block itself, it is kept.
- **The promise.** [Recovery](../../docs/admin/recovery.md) "keeps every committed version that can still be read". [The guide to changes](../../docs/guides/changes.md) allows the loss of a lost base's heir, and the fault is beyond what parity covers.
- **Cause.** `can_be_read` asks that each borrowed segment can be decoded whole. A reader needs only the data shards on which its frames lie.
- **Tried and undone.** Without that check, `recover` kept all six heirs, among them two that could not be read. Once the archive was back, `persist` failed for each and all six turned `lost`, as the archive cannot get a whole borrowed segment. Four could still be read, and `status` named six restart points at risk.
- **Fix.** Recovery judges by frames, and keeps what is left of each segment as a [remnant](../remnants.md). I had thought that the heir's index must be written anew, but the frames can stay in their places.
- **Test.** `test_an_heir_is_judged_by_the_frames_that_it_borrows`.
