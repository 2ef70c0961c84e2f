# A slow archive stalled the drain for ever

- **Found by** a tester (a model): `drain-to-a-slow-archive`.
- **Showed** as uploads that failed with "no answer in time" and began again, at 1 MB/s.
- **Cause:** each node opened 48 uploads. The sockets swallowed the start of each, and all were cut off after 10 s with no progress to be seen.
- **Fix:** a window bounds the uploads by the archive's rate, and swallowed bytes get the time that they need at 8 kB/s.
- **Test:** `test_drain.py::test_a_slow_archive_gets_few_uploads_and_each_byte_once`, `S3.AnUploadThatTheSocketsHaveSwallowedIsNotCut`.
- **Cost:** none recorded.
- **Design, and what was rejected:** [distant-drain.md](../distant-drain.md).
