# Nothing committed while the catalog was slow

- **Found by:** a tester (a model), as C11 (`slow-catalog-never-commits`).
- **How it showed:** With syncs of 3 s, eight small versions had no outcome after 150 s.
- **Cause:** Behind a slow write every home is out of touch, so writers move. Each move cancelled the index's build, and
  the next build needed another write.
- **Fix:** A move no longer cancels a build, since the former home keeps the keys. If they are gone, the build fails and
  is tried again.
- **Test:** `ABuildOutlastsARanksMoveToAnotherHome` in `tests/unit/commit/standstill_test.cpp`.
- **Cost:** Writers still move in vain behind a slow write. The script ends in about 50 s.
