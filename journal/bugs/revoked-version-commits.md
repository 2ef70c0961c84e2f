# A version committed after its credential was revoked

Found by a tester (a model): G9 `revoked-version-commits`. It was finished and waited behind a lower one, and committed 10 s after the revocation.

**Cause.** A revocation only shut the holder out of the nodes, and a finished version needs its writers no more.

**Fix.** The coordinator aborts every open version that the credential writes, and any for which such a report comes later.

**Test.** `Ownership.ARevocationAborts*` in tests/unit/commit/ownership_test.cpp. **Cost.** None.
