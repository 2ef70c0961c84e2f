# A version with the most arrays was aborted for the size of a message

- **Found by** a tester (a model): LM4, LM5, `many-arrays-overflow-a-message`.
- **How it showed.** 65,536 arrays of 8 dimensions, beside 1.2 million blocks, gave "a message's head is over the limit" at every try.
- **Cause.** Ranges of the index are cut by entries, so all arrays fell into one, whose reply had 300 bytes for each.
- **Fix.** Above 4 MiB a range puts them into scratch pages, as it does its inherited segments.
- **Test.** `test_the_most_arrays_commit_beside_many_blocks`.
