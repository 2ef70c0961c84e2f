# Going back to a backup left the disks full for good

- **Found by** a tester (a model): `going-back-leaves-disks-full`.
- **How it showed.** With new folders, the old disks and a backup from before the last recovery, status was healthy and no version found room.
- **Cause.** The recovery took the last incarnation's number again. Unknown shards are freed only if they are of an earlier one.
- **Fix.** The new number also exceeds those in the names of the nodes' disks.
- **Test.** `test_going_back_to_before_a_recovery_frees_the_disks`.
- **Cost.** One more call to each node in a recovery.
