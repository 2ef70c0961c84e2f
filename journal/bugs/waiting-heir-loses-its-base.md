# Eviction dropped what an unpersisted heir borrowed from a purged base

- **Found by** a tester (a model): `waiting-heir-loses-its-base`.
- **How it showed.** An heir waited behind another run's backlog. A purge took its base, which was partly evicted and so shown as `lost`. Eviction then took the rest, which was all that the heir needed.
- **Cause.** Nothing is kept for a `lost` version, and nothing looks at an heir until its own drain starts.
- **Fix.** The buffer keeps what a version with a loss lacks while it has an unpersisted heir. By the time the heir is persisted, its own record says what to keep. An open heir is [surveyed before it commits](heir-of-a-base-that-drains-again.md).
- **Test.** `LostPacks.WhatIsLeftOfABaseIsKeptForAnHeirThatHasNotDrained`.
- **Cost.** Until the heir has drained, that room is not free for writers, also where the heir needs none of it.
