# A purge of old files took today's checkpoint

- **Found by** a tester (a model): B3, B15, `purge-takes-the-newest-with-its-base`.
- **How it showed.** A job had saved with `--base restart` for two months. A purge of files over 30 days old left its newest version unreadable.
- **Cause.** A file that never changes stayed in the pack of its first version for ever. `reuse` bounded the number of versions in a row, but not their age.
- **Fix.** The search for a base's bytes also names the versions that wrote them. If one is over three days old, `save` and `reuse` send everything. No file is touched, which centres forbid.
- **Test.** `Loans.OldBlocksAreSentAgain` and `Loans.SoAreOldFiles`.
- **Cost.** One whole checkpoint in three days.
- **Left.** `put --base`, a program's `base` and `rewind` do not have the bytes that they inherit, so they still hang on old packs.
