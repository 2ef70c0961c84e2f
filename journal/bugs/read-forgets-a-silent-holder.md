# A read called a version lost while two of its nodes were only down

**Found by** the fault harness, once in about 700 outages of several nodes, while we looked for another failure.

**How it showed.** One node of five had an empty disk, and two were dead. A read said that the version had "lost more shards than its parity covers", and advised `cairn recover`. Two seconds later the same read gave the right bytes.

**The search.** Reading the fetch showed no way to three sure absences with one holder for each slot. Two stagings of the same faults, with 46,000 reads, gave only "unavailable"; the first had read from the client's cache, and proved nothing.
A test of random mixes of silent, empty and earlier holders then failed at its 144th seed.

**Cause.** A slot's holders are asked in turn, and the silence of the first is remembered. If the fetch needed a wider span meanwhile, it asked the second again with a fresh request, which had forgotten that silence. The second's "not here" then counted as sure.

**Fix.** A new request inherits the doubt. The two absences that a verdict needs must now come in a row. The message names the nodes that lack their shards.

**Not proved.** The logs do not show whether the dead nodes' slots had earlier holders in that run, though its storms can leave [stand-ins](nodes-return-to-each-others-slots.md) listed. If it happens again, the message will say which nodes answered.

**Test.** `Fetch.NoMixOfSilentAndEarlierHoldersMakesASegmentSeemGone` in `tests/unit/client/shard_fetch_test.cpp`.
