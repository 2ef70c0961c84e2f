# Slots forgot the nodes that had their shards

- **Found by** a tester (a model): B6, B10, NO1, ME7, `retiring-in-turn-forgets-where-shards-are` and `slow-shutdown-forgets-where-shards-are`.
- **How it showed.** 64 nodes retired or stopped in turn. A committed version was then unreadable, and `recover` gave it up, with every shard still on its disk.
- **Cause.** A slot remembered four holders. If it changed hands four times before repair had moved its shards, the only node that had them was dropped. With up to 16 nodes, slots have nowhere to go.
- **Fix.** A list is cut to four only while every unpersisted shard is known to be with its slot's first holder. Reading for the same mistake found two more ways: `widen` could unlist a node
  that had lost its slot in the same round, and a catalog that awaits the archive does not yet know what the buffer keeps.
  Before `recover` gives a version up, it asks every node for the segment. Asking alone would have left a version that is neither lost nor readable, so the nodes that it finds are put back in their slots' lists (`Relist`). That mends what 0.5.0 forgot.
- **Rejected.** Not moving a slot that cannot be repaired: writers would lose the group for as long as one old version is short of shards.
- **Test.** `Groups.NoHolderIsForgottenUntilTheShardsHaveMoved`, `Readability.ANodeThatNoSlotListsIsAskedAndListed` and `Margin.AHolderThatARecoveryHasFoundIsListedForGood`.
- **Cost.** The map grows while repair is behind, and a read may ask more former holders in turn.
