# Two ranks that erased the same link aborted the version

- **Found by** a tester (a model): `two-ranks-cannot-erase-a-link`.
- **Showed** as "ranks 0 and 1 both wrote the key", with a reserved key.
- **Cause:** each rank put the same mark to hide the link.
- **Fix:** the mark's key ends with the rank, and marks are looked up by prefix.
- **Test:** `test_exact_input.py::test_several_ranks_may_erase_a_link`.
- **Cost:** one empty block for each such rank, under a key that no release has stored.
