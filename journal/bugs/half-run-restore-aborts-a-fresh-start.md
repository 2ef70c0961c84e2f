# A launch that had half run its restore costs the next one its save (open)

- **Found by** a tester (a model).
- **How it shows.** In a new run, rank 0's `restore` exits 3, and the launcher kills rank 1 before its own. Both then restore under the same token, exit 3, start afresh and save. The version is aborted, with the advice to raise the attempt, which works.
- **Cause.** Rank 0 has restored twice and rank 1 once, so rank 1 [may be in an earlier try](commands-going-back-mix-two-tries.md).
- **Why it stays.** The store sees the same calls as when rank 1 is still in the first try and rank 0 has started afresh alone. To accept them would let those two tries commit as one version.
- **Test.** The script, in tests/known_bugs.
