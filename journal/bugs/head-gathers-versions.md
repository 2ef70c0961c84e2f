# In a bucket with versioning, one object gained a version with every entry

- **Found by** a tester (a model): `head-in-versioned-bucket`.
- **Showed** as `MaxVersionsExceeded`, and nothing persisted from the server's limit on.
- **Cause:** `incarnations/N.head` was written again for every entry of the log.
- **Fix:** the head gets a new name every 8 entries.
- **Test:** `Publishing.NoObjectGathersVersionsAndFewAreLeft`.
- **Cost:** a listing and a delete more for every eighth entry.
- **Design, and what was rejected:** [purges.md](../purges.md).
