# A process went on with a deleted run's IDs

- **Found by:** a tester (a model): `ids-do-not-start-again-in-a-process`.
- **How it showed:** After `rm`, its first version had the ID 4.
- **Cause:** It remembers its highest ID by the run's name.
- **Fix:** It sends that version's transaction too, and the coordinator ignores one that is in a grave.
- **Test:** `IdsStartAgainInAProcessThatWroteTheOldRun` in tests/system/api/removal_test.cpp.
- **Rejected:** Ignoring an ID of which the run has no record. Another rank may have opened that very ID by then.
