# A pause of one node aborted a version that had asked to wait

- **Found by:** a tester (a model), as C20 (`short-pause-aborts-second-version`).
- **How it showed:** Two versions fitted together, a node paused for 4 s, and the second was aborted at once.
- **Cause:** The victim was chosen by the nodes that were up at that moment.
- **Fix:** If all nodes together would hold both, no victim is taken until the first has stood still for its deadline.
- **Test:** `ANodeThatIsBrieflyAwayCostsNoVersion` in `tests/unit/commit/standstill_test.cpp`.
- **Cost:** When the node stays away, the first version waits one deadline longer.
