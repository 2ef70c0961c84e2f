# Eviction for room took the last copy of packs that had just vanished

**Found by** a developer (a model), who noted it in the manual, and then a tester (a model): `room-drops-copy-of-unnoticed-loss`.

**How it showed.** A purge took a version's packs, and another run's write evicted its shards before a sample had noticed. `get` then exited 1. So it was for a small version beyond a node's last 32.

**Cause.** Nodes evicted persisted versions by themselves, and the archive was sampled only every 10 s or more.

**First fix.** Restart points were sampled ahead as the buffer filled (`sample_next_evicted`). That is a race, and left out all other versions. It stays, since it may notice a loss before an outage.

**Fix.** A store asks before each eviction (`eviction_guard`). The coordinator has one node look for the version's packs, or for a pruned base's heirs, and clears it for all (`clearance`).
A loss goes into the record, so the version is kept and drained again. A look holds for ten times as long as it took, from 0.25 to 30 s, and is renewed ahead while writes go on.

**What no look can cover.** Packs that vanish after the look, or unseen during an outage, are lost like those that vanish after the eviction.

**This fix had bugs of its own:** it [gave up on its look](eviction-gives-up-on-its-look.md), [charged the wait to writers](eviction-wait-is-not-the-stores.md), and [hung a node's stop](node-with-full-buffer-never-stops.md).

**Test.** `test_eviction_for_room_looks_before_it_drops_the_last_copy`, `test_a_small_version_is_looked_for_before_it_is_evicted` and `test_an_outage_holds_up_eviction_for_room_only_once` in tests/system/test_eviction_looks.py.

**Cost.** The first write into a full buffer waits for one look.

**Rejected.** Each node looking for the packs of the file that it evicts: 16 requests for each pack, and only the coordinator knows who borrows from a pruned version.
