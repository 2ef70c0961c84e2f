# Small deletions used up the reserve of a full archive

**Found by** a tester (a model): `small-deletions-use-up-the-reserve`.

**How it showed.** The cluster had filled its archive, and had a backlog of small packs. After four small deletions, no `rm` freed anything, however large.

**Cause.** Each deletion spends four of [the reserve's](reserve-serves-one-prune.md) 16 parts. Only the audit put them back, and the backlog took the room first.

**Fix.** Room goes to the reserve before it goes to packs. A drain first restores the spent parts, and fails if they do not fit.
It looks only if it is a repeated try, or if a drain has failed on its node in the last ten minutes.

**Test.** `test_packs_leave_the_room_of_a_spent_reserve`.

**Cost.** One listing for each such drain task.

**Rejected, without a try.** A look before every drain: it adds a round trip to each `persist`. A refill after each sweep: it only races with the packs.
To hold the drain where no part exists: a bucket whose policy forbids them would never drain.

**Not covered.** Uploads that are under way retry for up to 10 s without a new look. They can take the room of the parts that are spent meanwhile, which the next deletions must then free.
Another user of the file system who takes all freed room at once can still use up the reserve. Someone must then make room by hand, as in an archive that is far over its quota.
