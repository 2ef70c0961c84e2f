# A version that no node could look for was evicted while others could have gone

- **Found by** a developer (a model), as what [an earlier fix](one-silent-look-is-an-outage.md) left open.
- **How it showed.** One version's objects gave 403, and its packs had vanished. Writers evicted its last copy after 5 s, though the archive answered for every other version.
- **Cause.** A look that stayed stuck cleared its version, and the version kept its place in the line.
- **Fix.** The coordinator names such versions in its answer, and nodes evict them last. While the drain moves, it does not clear them at all, since other room is coming.
  A node that passes one over asks about 16 more at once, so a put does not wait for their looks in series.
- **Test.** `test_a_version_that_nobody_can_look_for_is_evicted_last` and `test_commits_go_on_while_no_pack_can_be_read` in `test_partial_outage.py`; `Room.WhatIsEvictedLast*`, `Room.OnlySixteenArePassedOver`, `Clearances.*OutAlone*`.
- **Cost.** If no pack can be read while the log can, writers wait for two rounds of looks and for the drain to count as stalled: about 20 s, against 5. A tester (a model) saw two waits of 10 to 16 s. A whole outage costs what it did.

## What is left

Such a version still goes unseen if nothing else on its disk can be evicted and the drain makes no room, or if more than 16 of them lie ahead of the next that can.
The nodes then know no more than in [an outage](eviction-gives-up-on-its-look.md#what-cannot-be-fixed-outage-hides-a-purge). To keep it as if its loss were known would let one fault, a denied read, stop every commit that needs its room.
The script is `only-room-is-a-denied-version`.

**A regression, kept since the loss was worse.** A tester (a model) found it: `denied-version-stalls-writers-that-refuse`. The wait for the drain is in the nodes, where the coordinator's count of room does not see it.
So `--when-full refuse` waited 35 s, against 5 before, and status named no problem. No fix was tried. The coordinator would have to count what is passed over as kept.
