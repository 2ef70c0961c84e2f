# Readers took a restart point's room, and the next checkpoint's

**Found by** a tester (a model): `reader-evicts-a-restart-point`, `reader-takes-the-room-ahead` and `room-ahead-evicts-a-restart-points-base`.

**How it showed.** In an outage of the archive, a job could not restart or save, though nothing had been written since its last version.

**Cause.** Only the making of room ahead knew of restart points. It spared those of finished runs too, but not what a restart point borrows. A reader's copy could take all that was persisted.

**Fix.** The coordinator names one set in every answer: the restart points of active runs, and their lenders if all fit in the buffer. The room ahead leaves those alone, and any staged copy takes them last.
A reader's copy is kept only beside them, the copies in use and the room ahead. A finished run's restart point now makes room ahead once nothing else can.

**Test.** `test_a_reader_takes_neither_a_restart_point_nor_the_room_ahead`, `test_what_a_restart_point_borrows_is_not_evicted_for_the_room_ahead` and `AFinishedRunsRestartPointGoesLastForTheRoomAhead`.

**A new bug.** At first the room ahead counted against a restart point's own copies too. A tester (a model) found that eight hosts then fetched it 4.7 times (`restart-stampedes-beside-another-run`).
Those copies now come first, also for an idle run that a job is restoring. `test_a_restart_points_copies_come_before_the_room_ahead` shows it.
A job that goes back to an older version had the same (`going-back-stampedes`), so any version that is being restored is spared (`AnOlderVersionIsSparedWhileAJobRestoresIt`).
That alone still gave 4.7 times, as nodes asked only every 2 s. They now ask when they refuse a copy. Many readers that only open one old version may still each fetch it (`readers-each-fetch-an-old-version`).

**Rejected.** Copies only in room that is already free. A buffer in use has none beyond the room ahead, so nothing would ever be staged.

**Cost.** In a buffer with no room beyond that, cold reads of other versions are neither kept nor fetched ahead. Where a restart point's lenders and the room ahead do not both fit, the next checkpoint waits for the archive. A record names at most 64 lenders.
