# An unchecked upload counted as stored after a crash

**Found by** a developer (a model), with [the first fix](unchecked-upload-is-skipped.md).

**How it showed.** The server stopped checking CRC32C and stored a damaged pack. The nodes were killed before the next try. `persist` then exited 0, and the archive alone could not give the version.
A version that was being drained again after a purge did the same.

**Cause.** Only the memory of the node and the coordinator knew that the pack was in doubt. A later try went by its size.

**Fix.** The object itself must show that it was checked: by the CRC32C that the server has kept, or by a mark that goes only with a signed upload.
Otherwise a drain sends it again. A drain after a purge reads it first, as the buffer may not have it.

**Test.** `test_a_pack_that_was_stored_unchecked_does_not_count_after_a_crash` in tests/system/test_in_doubt.py.

**Cost.** On a server that gives back neither checksums nor metadata, a share that is tried again sends all its packs again. A drain after a purge makes a second `HEAD` for each pack that is still there.

**Rejected.** Never skipping a pack: each failover would send whole versions again, on every server.
