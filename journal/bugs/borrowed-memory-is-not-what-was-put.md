# Borrowed memory that changed was committed, wrong or unreadable

- **Found by:** a tester (a model), as `changing-ghosts-commit-an-unreadable-block` and
  `changed-borrowed-array-spoils-later-versions`.
- **How it showed:** A halo exchange during the commit gave an acknowledged block that could never be read. With
  `reuse`, one change after `put(copy=False)` gave wrong bytes to later versions that were put rightly.
- **Cause:** The caller's memory was read several times: for the digest of `reuse`, by the codec, and for the modelled
  codec's checksum. Each took the others' bytes for its own.
- **Fix:** The put takes a digest. The writer's thread copies each frame once, digests the copy, and aborts if the two
  differ; nothing else sees the caller's memory. A copying put with `reuse` had the same flaw, and now remembers the
  digest of its copy. See [the design](../borrowed-memory.md).
- **Test:** tests/system/test_borrowed.py, and `Reuse.LaterVersionsGoByTheBytesThatWereStored`.
- **Cost:** A borrowed block costs two digests and a copy. A changed block under `reuse` costs a second digest.
- **Elsewhere:** A put that compresses by itself gave zstd the caller's memory; zstd now gets a copy
  (`Frame.BytesThatChangeMeanwhileSpoilNoOthers`). And `verify` had passed the unreadable block, so it now decodes every
  frame, on the nodes (tests/system/test_undecodable.py).
