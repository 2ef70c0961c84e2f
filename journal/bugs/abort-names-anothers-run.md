# An abort named another user's run

- **Found by:** a tester (a model), as G10 (`abort-names-anothers-run`).
- **How it showed:** The reason of a version that had to give up its room named the run that needed it.
- **Cause:** `find_victim` always named that version.
- **Fix:** It is named only within the same run.
- **Test:** tests/unit/commit/room_victim_test.cpp.
- **Cost:** None.
