# An upload that the server had not checked counted as stored

**Found by** a tester (a model): P2, `unchecked-upload-is-persisted`.

**How it showed.** A server that ignores CRC32C stored a damaged pack. The signed repeat failed, and the next try of the drain skipped the pack, as its size was right.

**Cause and fix.** Uploads are signed until a probe has shown that the server checks trailers. That left a server which stops checking later.
Such an upload now fails as `Corrupt`, and the coordinator has all later tries of that version upload every pack.

**Test.** `S3.AnUploadThatWasStoredUncheckedIsNotJustUnavailable`, and `test_a_pack_that_was_stored_unchecked_is_sent_again` in tests/system/test_in_doubt.py.

**After a crash.** If the node or the coordinator died before the next try, nobody knew of the failure, and the pack counted. See [its own entry](unchecked-upload-outlives-a-crash.md).
