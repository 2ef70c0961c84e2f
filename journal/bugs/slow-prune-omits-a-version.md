# A slow prune neither deleted a version nor said why

- **Found by** a tester (a model), in a recorded check: MA7, MA8, `slow-prune-keeps-a-version-with-no-reason`.
- **How it showed.** The newest version was persisted while `prune --keep-last 1` waited for the archive. The one before it stayed, and was not in the report.
- **Cause.** The pruned versions came from the first plan, and the spared ones from a second.
- **Fix.** What only the second plan allows is reported as spared. It is not deleted, as the checks were made for the first.
- **Test.** `KeepEvery.APruneNamesWhatItsPlanStillKept`.
