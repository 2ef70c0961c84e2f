# An heir was given up though all that it borrowed had survived

- **Found by** a developer (a model), as what [an earlier fix](heir-given-up-by-its-bases-name.md) left open.
- **How it showed.** Several disks had lost one rank's part of a base. `recover` also gave up an heir that had replaced that part, and could be read.
- **Cause.** A lost version's shards were dropped, and only its own drain uploaded its packs.
- **Fix.** An heir is judged by its segments. One that is spared keeps its base, and is marked as if the archive had lost that base's packs. So the buffer keeps them, and they are drained again.
  Sweeps pass through a lost version to those that share packs beyond it.
- **Test.** `test_an_heir_keeps_what_survives_of_a_lost_base`.
- **Cost.** A spared heir shows a loss until its check has run. What the base has in the archive stays until all its heirs are pruned. If a pack or the base's index has lost other segments, the heir stays only in the buffer, and status says to save anew.
