# A put from inside a stream's source spoiled the stream

- **Found by:** a tester (a model), as C1 (`put-inside-a-stream`).
- **How it showed:** The commit succeeded, and the streamed block had the inner block's bytes.
- **Cause:** A block's pieces must reach the packer with nothing between them. The source ran between two pieces. A
  later change hid this for streams of under one frame only.
- **Fix:** The writer refuses a put or a commit while a source runs. `advance`, `erase` and `abort` stay allowed, as
  they queue nothing.
- **Test:** `AStreamsSourceCannotPutOrCommit` in tests/system/api/memory_test.cpp.
- **Cost:** None.
