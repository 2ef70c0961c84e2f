# New disks in turn took the last good copy of a restart point

- **Found by** a tester (a model).
- **How it showed.** Its pack had wrong bytes. `cairn wait` exited 0 before each new disk, and after the third the version could not be read (`new-disks-in-turn-drop-the-last-good-copy`).
- **Cause.** Persisted shards are not rebuilt, and only evictions and retirements had a read-back.
- **Fix.** A node says when it has started empty or lost a disk. Each restart point is then checked, and those of its packs are read that the buffer would lose with one more node. It awaits repair meanwhile, so `wait` waits.
- **Tests.** `test_new_disks_in_turn_take_no_last_good_copy`.
- **Rejected.** A check after every restart would slow each rolling restart. Rebuilding the parity would take room for data that may be evicted.
- **Left.** After two failures of the check `wait` goes on, since nodes must be able to restart in an outage. That was [fixed later](new-disks-in-an-outage-take-the-last-copy.md), which showed that `wait` had not waited at all.
- **Later: one of several disks** that was swapped while its node was stopped went unnoticed, and four such swaps lost the version. A node now also speaks up if any of its disks starts empty or failed.
  `test_nor_do_they_if_each_node_keeps_another_disk` shows it. It costs a check after each restart of a node that has an unused disk.
