# A node whose file system was nearly full evicted with no look at the archive

- **Found by** a tester (a model): `full-file-system-evicts-unchecked`.
- **How it showed.** A version's packs vanished, another program filled the nodes' file system for 3 s, and the version was gone from both tiers.
- **Cause.** `keep_space_free` evicted without asking the guard.
- **Fix.** It asks, as a put does.
- **Test.** `Room.AsksBeforeItEvictsForAFullFileSystem`.
- **Cost.** The space comes one look later. After 3 s with no coordinator it is freed unasked, since the catalog may need it before anyone can answer.
