# A `fit` mark gave an open version a parent that its job never had

- **Found by** a tester (a model): `fit-mark-gives-an-open-version-a-false-parent`.
- **Cause:** so as to abandon no fit version, the commit took the newest for its parent. The second check of the history skipped restart points that were older than the save.
- **Fix:** a save that passes over what is now the restart point is checked again, and refused as it would have been had the mark come first. Keeping the true parent was rejected, as it would abandon a version just after its user called it fit.
- **Test:** `Lines.AVersionThatIsMarkedFitMeanwhileIsNotAbandoned`, which had demanded the commit. A save under its own ID still continues the newest, as it would have after the mark.
