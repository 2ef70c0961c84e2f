# A paused coordinator vouched for the old disks of all other members

- **Found by** a tester (a model): `paused-coordinator-skips-the-cold-start`.
- **How it showed.** The others served without it, and were then put back. When it resumed, `newest` gave an older version than the archive had.
- **Cause.** A start was cold only if the coordinator's own node had never been served. This one took the others in by a rejoin, within its old term.
- **Fix.** The poll decides. If the members that have not restarted miss some quorum, a term is cold, and a coordinator resigns rather than rejoin. A node that has heard of the wait also passes it on, if it takes over.
- **Test.** `test_a_paused_coordinator_does_not_vouch_for_the_old_disks_of_the_rest`, `Halting.ANodeThatHasHeardOfTheWait*`, and the rule `ask_who_restarted` in `model/halting.cpp`.
- **Cost.** If three members restart together, the coordinator fails over, and waits until the archive has answered or failed.
- **Not taken.** To call a start cold after 30 s without service. It misses shorter pauses, and after a long partition it would wait for the archive for no reason.
