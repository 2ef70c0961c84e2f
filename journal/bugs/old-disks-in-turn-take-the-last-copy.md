# Old disks in turn take the last good copy of a restart point

- **Found by** a tester (a model), as a gap in [the fix for new disks](new-disks-take-the-last-good-copy.md).
- **How it shows.** A restart point's pack has a wrong bit. Three nodes in turn come back with a snapshot from before that version. `wait` exits 0 each time, and the version cannot be read. With empty disks it is kept.
- **Cause.** Restart points are checked only after a node reports an empty or lost disk, or retires. A snapshot has the shards of earlier versions, and the node cannot tell that it is one.
- **Attempt.** Every start of a node counted as an empty disk, a change of one line in `OutcomeHandler::facts`. The script passed, and so did some 270 system tests of disks, restarts and recovery.
  But it stopped a plain restart in turn. Two of seven nodes had retired, and the restart point had been read back. In a later outage one sound node restarted, and `wait` exited 6, since nothing records a read-back and no spare can be rebuilt. So it was undone.
  By the code, each restart would also read back every restart point that is evicted down to its last spare, and in an outage `wait` would need room to rebuild those.
- **Not tried.** A record in the catalog of each read-back would remove those costs, but changes a stored format. A node could report the newest version that it holds, but that misses a snapshot that was taken during a save.
- **Ended** by [the rules on old disks and forgetful recoveries](../old-disks.md): `test_old_disks_in_turn_leave_the_restart_point_readable`.
