# `save --base` missed two changed signs

- **Found by:** a tester (a model), as `save-on-base-misses-two-signs`.
- **How it showed:** It exited 0, and the version had the base's numbers.
- **Cause:** XXH3 with its public secret, which `reuse` had already rejected.
- **Fix:** The keyed digest of `reuse`. Each digest carries its random key, so a file is compared under its base's key.
  Older digests count as changed.
- **Test:** `test_two_changed_signs_are_no_match_for_the_base`.
- **Cost:** A digest has 32 bytes in the list, and the first save on an older base sends all.
- **Tried:** SHA-256 needs no key, but would bound each save by the hash's speed. It was not timed.
