# Keys that a home could not read aborted their version

- **Found by** a tester (a model): C21, `unreadable-keys-abort-the-version`.
- **How it showed.** With EIO on one node's disk, a version with many keys was aborted: "its index could not be stored".
- **Cause.** Every build failed on the same file, while the home went on saying that it had the keys.
- **Fix.** After a failed read, the home asks its writers for their keys again and keeps those in memory. The old lists stay until then, as a writer may have exited and the error may pass.
- **Test.** `test_keys_that_their_home_cannot_read_are_sent_again`.
- **Cost.** For 60 s after such an error, keys exceed their memory budget.
