# `--older-archive` did not drain a staged heir of an evicted base

- **Found by** a tester (a model).
- **How it showed.** A pinned version stayed in one copy while status was healthy, and one new disk lost it.
- **Cause.** A mend uploads whole packs, which it finds in the base's index. That was gone too.
- **Fix.** Without that index, it uploads each pack of which the heir needs everything from the start up to some point. A pinned version that cannot drain now stays in the buffer, and counts as unpersisted.
- **Tests.** `test_a_staged_heir_is_drained_again_without_its_base`.
- **Left.** A pack with holes is not stored. Every look at the archive goes by sizes, so another heir that needs the holes would count as persisted. It is the known bug `staged-heir-with-holes-cannot-drain`.
- **Cost.** A tester (a model) found that `rsync -u` then takes the part for newer than the backup's whole pack. The manual's command overwrites it. To undo the fix would bring a loss back.
