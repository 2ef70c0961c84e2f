# One object that answered 500, or hung, stopped a run or all of them

- **Found by** a tester (a model).
- **How it showed.** A restart point was never evicted (`unreadable-pack-stops-the-run`, caused by `../last-good-copy.md`), or no entry reached the log (`one-bad-pack-stops-all-persisting`, `one-bad-record-copy-stops-all-persisting`, `hung-old-packs-stop-all-persisting`).
- **Cause.** Every such failure was taken for an outage, and waited out. An entry failed as a whole, and its looks shared 48 threads with those before evictions.
- **Fix.** If the log answers meanwhile, the object is to blame. A check or a drain uploads it again from the buffer, and an entry leaves its version out. A record's copy that cannot be rewritten holds up only that record.
  Entries have their own threads, and so have the looks at versions whose last check failed.
- **Tests.** `test_bad_objects.py`.
- **Rejected.** The tester suggested recording such a pack as lost. While one of a file system's servers restarts, that would turn sound evicted versions `lost`.
- **Two more cases,** from a tester (a model) who tried to break this. An evicted pack cannot be uploaded again, so a draining heir held up its whole run (`unreadable-borrowed-pack-fills-the-buffer`). It now gives way after 10 s (`DrainLanes.AnHeirWhoseBorrowedPackDoesNotAnswerIsPassed`).
  A bad head stopped every entry (`unreadable-head-stops-all-persisting`). The entry of which it is a copy now stands in.
