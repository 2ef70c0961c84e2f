# A lost last entry hides a mark

- **Found by** reading the manual's caveats: [W6](../caveats.md).
- **How it shows.** With the entry and its head deleted, a restart from the archive alone gets the unfit version.
- **Why it is open.** The log is then that of a cluster that never made the mark. A third copy would only raise the number of files that must be lost together. Refusing every log without a head was not tried.
- **Test.** `tests/known_bugs/scripts/lost-last-entry-hides-a-mark`, which is expected to fail.
