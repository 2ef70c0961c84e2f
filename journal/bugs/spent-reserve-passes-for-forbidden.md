# Packs could take the room of a reserve that was all spent

- **Found by** a reviewer (a model), by reading. It was not shown on a cluster.
- **Cause.** Before a drain, only a reserve with some part left was put back. One with none passed for that of an archive that forbids it.
- **Fix.** The drain then puts back as much as the archive takes, and still goes on if it takes none.
- **Test.** `AReserveThatIsAllSpentIsPutBackBeforePacks`.
