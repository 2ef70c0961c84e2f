# A move leaves the record copies of pruned versions

- **Found by** a tester (a model).
- **How it shows.** Versions are pruned and swept between the two copies of a move, which delete nothing. In the new archive their packs go, but their small files in `copies/` stayed for the 60 s that the tester watched. A prune after the move takes both.
- **Cause** (read). A record's copy is deleted only by its version's sweep, which had ended in the old archive. The search for stray packs lists only `data/`.
- **Open.** No fix was tried. That search could delete the copy with the packs. A recovery reads a copy only for a version that has packs.
- **Test.** `move-leaves-copies-of-pruned-records` in `tests/known_bugs/scripts`.
