# Eviction dropped what an heir borrowed if the heir before it had lost its index

- **Found by** a tester (a model): `heir-behind-a-lost-index-is-not-looked-at`.
- **How it showed.** Version 3 inherited from 2, and 2 from the pruned 1. Version 2 was evicted, and a purge took the packs of 1 and 2. Version 3 needed only a block of 1, which eviction then dropped while the archive answered.
- **Cause.** A look at a version with no index reports only that index. It still counted as a look at all that the version borrows, so nothing looked at 3 or kept 1.
- **Fix.** The walk to a base's nearest heirs goes on past any that has a loss. An heir that has not drained cannot be looked at. So while its base lacks packs of its own, the buffer keeps the whole line of bases, until the heir is persisted or has a loss of its own.
- **Test.** `LostPacks.APrunedBasesHeirIsLookedAtBehindOneThatLacksItsIndex` and `LostPacks.WhatABaseWithNoIndexMayBorrowIsKeptForAnHeirThatHasNotDrained`.
- **Cost.** More looks after a loss. Until such an heir has drained, what the buffer has of its line is not free for writers, also where the base's index is whole.
- **Not taken.** Widening the recorded loss to the whole line. The mend narrows it again at once, and a clearance from the first look could outlast that.
