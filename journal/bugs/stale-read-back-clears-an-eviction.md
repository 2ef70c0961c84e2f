# An old read-back let the last good copy go

- **Found by** a reader of the code (a model).
- **How it showed.** A pack that got wrong bytes after it had been read back was not read again, and its version was evicted.
- **Cause.** A finished read counted for 100 times its length, from the last question. Nodes ask ten times a second, so it never grew old.
- **Fix.** It counts from its end, for 5 s or as long as it took. Time in which it failed does not count.
  The long life had been for a writer that is refused before the read ends, and is back much later. The nodes now evict what such a writer waited for as soon as the read ends.
- **Tests.** `Clearances.AReadBackGrowsOldHoweverOftenItIsAskedFor`, `ALongReadBackCountsOnlyForAsLongAsItTook` and `WhatIsReadBackTooLateForAWriterGoesAtOnce`.
- **Rejected.** Reading again and again until the writer is back would keep the archive busy for hours. Evicting after every read would take restart points whose room another version has already made.
- **A regression.** At first only the versions on which a put was blocked went at once, so a writer that needed the room of 16 small ones was refused again and again (`refused-writer-loses-several-checkpoints`, by a tester, a model).
  Those that were read as next in line now go too (`Clearances.SoDoThoseThatWereNextInLine`), which may be more than it needed.
