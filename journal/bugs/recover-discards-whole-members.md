# `recover` threw away the records of three whole members

- **Found by** a tester (a model): `recover-ignores-whole-members`.
- **Showed** as a lost commit, mark, fence, rule and credential, all of which those members had.
- **Cause:** the new catalog began from an empty state.
- **Fix:** it starts from the latest records that survive, and adds the log and the notes.
- **Test:** `test_recovery_races.py::test_a_recovery_keeps_all_that_three_whole_members_have`.
- **Cost:** new keys, `survivors/`. A recovery no longer ends all credentials.
- **Design, and what was rejected:** [recovery.md](../recovery.md).
