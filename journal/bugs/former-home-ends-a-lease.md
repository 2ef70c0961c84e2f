# After a failover, a former home's word ended a rank's lease

- **Found by** a developer (a model), in the logs of `failover-drowns-in-handshakes`.
- **How it showed.** A rank "died or lost contact" 4.7 s into a term, with a lease of 10 s. A late node first reported 60 ms afterwards.
- **Cause.** A rank that has moved closes its old connection, and that home calls it gone. The coordinator that saw the move ignores this. Its successor gave the new home only a second to say otherwise.
  The logs do not name the rank's homes, but nothing else ends a lease so early.
- **Fix.** A new coordinator ends no lease until every node but its predecessor has reported, or one lease has passed.
- **Rejected.** That the former home forgets a rank which has moved. The news can cross the rank's return, and its death would then go untold.
- **Test.** `OneFault.ARankThatHasMovedToALateNodeOutlivesAFailover`.
- **Cost.** With a second node down, a rank that dies just after a failover is noticed up to a lease later.
