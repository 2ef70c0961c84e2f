# A rank that has called restart once too often can mix two tries

Found by a tester (a model). **Open:** `extra-restart-lets-tries-mix`.

**How it shows.** Rank 0 alone calls `restart` a second time. Later the others go back, and rank 0 saves its earlier try before it has heard of that. The version commits.

**Cause.** The store takes rank 0's extra call for its part in going back.

**Why no fix is possible.** The store sees: 0 restarts, 1 restarts, 0 restarts, 1 restarts, both save. A job that goes back as documented makes the same calls with the same arguments, and its version must commit.
The two differ only in when rank 0 computed, which no call says. The same holds for a command that restores once too often, and for a job in which one rank alone ever calls `restart`, as it may for all.

**What is caught.** If all ranks save in between, that version aborts, and the message says why.

**Rejected.** Aborting every version that was begun before any rank's call would close only the order in which rank 0 saves first, and would again abort the saves of [ranks that each ask twice](ranks-that-ask-twice.md).
