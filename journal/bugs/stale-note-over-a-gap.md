# Over a gap, an old note passed for the restart point

- **Found by** a tester (a model): S14, `stale-note-passes-for-newest`.
- **How it showed.** After `recover`, a restart took a version that had been marked unfit, and followed by another.
- **Cause.** The safe marks were set before the notes were taken in.
- **Fix.** They are set afterwards, and a noted version is unfit if the gap may hide a later one of its run.
- **Test.** `test_an_unpersisted_heir_outlives_its_bases_record`.
- **Cost.** Such a version needs `cairn mark` before a restart, also if its note was true.
