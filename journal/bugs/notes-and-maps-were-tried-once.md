# Notes and maps were read and written only once

- **Found by** a tester (a model): S10, S11 and S12, `failed-note-is-never-written`, `read-error-deletes-notes` and `failed-map-is-never-written`.
- **How it showed.** After a passing fault of the disks and a later loss of the catalog, `recover` did not find a version or its shards.
- **Cause.** A failed write was only logged. A note or map that could not be read at the start counted as absent.
- **Fix.** `FileChores` repeats the latest work on each file until it succeeds, and status names it meanwhile. While a node cannot read a note or its map, it answers a recovery with that failure.
- **Test.** `test_a_note_or_map_that_cannot_be_written_is_written_later`, `test_recover_waits_for_notes_that_could_not_be_read_at_the_start`.
- **Cost.** A recovery waits until such a file is readable or deleted.
