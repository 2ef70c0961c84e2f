# One unreadable part of the reserve stopped all drains

- **Found by** a tester (a model). It came with the fix that puts the reserve back before packs.
- **How it showed.** Once some part was spent and another gave errors, a drain that had failed once failed for good.
- **Cause.** The look at that part threw, and nothing ever replaced it.
- **Fix.** A part that the archive fails to show is written again. That also keeps it from failing the log's audit.
- **Not covered.** A name that takes no upload while all others do looks like a full archive.
- **Test.** `AnUnreadablePartOfTheReserveStopsNoDrainAndNoAudit`.
