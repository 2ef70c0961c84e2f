# A backup on a full file system could not be taken

- **Found by** a tester (a model).
- **How it showed.** `recover --older-archive` exited 6 for good, and no prune could free room, with the whole reserve unspent.
- **Cause.** Only entries with a prune spent the reserve, and no prune is taken before that command's entry.
- **Fix.** That entry spends it too.
- **Test.** `SoDoesTheEntryThatTakesAnOlderCopy`.
- **Later.** The same tester showed it for the mend of a gap (`gap-in-a-full-archive-stops-prunes`), whose entries now spend it too: `SoDoesOneThatMendsAGap`. A mend of more than the reserve still needs room.
