# A lost last entry hides a mark

- **Found by** reading the manual's caveats: [W6](../caveats.md).
- **How it shows.** With the entry and its head deleted, a restart from the archive alone gets the unfit version.
- **Why it is open.** The log is then that of a cluster that never made the mark. A third copy would only raise the number of files that must be lost together. Refusing every log without a head was weighed and not built: the loss of the head alone leaves the same files, so one fault would cost the restart point. It would also miss the case in which the head's earlier name is left. Still to try: rewrite `copies/TXN` at a mark, and read those copies when no head vouches for the log's end.
- **Test.** `tests/known_bugs/scripts/lost-last-entry-hides-a-mark`, which is expected to fail.
