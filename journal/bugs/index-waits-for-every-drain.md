# An index that had found no room waited for as long as other runs saved

- **Found by** a tester (a model), by reading. It was staged only with mock nodes.
- **Cause.** After such a build, the next waited until nothing was unpersisted. Modest runs get room meanwhile, so one that saves more often than the archive answers kept it waiting until its `room_wait`, and all large versions behind it.
- **Fix.** It waits for the versions that were unpersisted when it failed, and for the room of the index that it inherits.
- **Test.** `OneFault.AnIndexThatFoundNoRoomWaitsForNoLaterVersionsDrain`.
- **Cost.** The next build can fail too, and then waits again.
