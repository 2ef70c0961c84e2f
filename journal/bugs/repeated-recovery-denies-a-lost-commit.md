# A second recovery denied a commit that the first had named as lost

- **Found by** a tester (a model).
- **How it showed.** If all folders were lost again within 5 s, `outcome` exited 3.
- **Cause.** The first recovery's note waits for the next entry of the log. Meanwhile its catalog wrote a bulletin for its fences, and the second recovery used only the latest bulletin.
- **Fix.** It takes the bulletins of all catalogs since the last entry with records.
- **Test.** `test_a_commit_that_is_known_to_be_gone_did_begin[True]`.
