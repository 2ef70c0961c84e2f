# A block with the key `.cairn/list/0` broke its version

- **Found by** a tester (a model): G18; `reserved-key-breaks-version`.
- **Showed** as "a record is cut short" from `ls`, `restore` and `save --base`.
- **Cause:** that key alone made a version a saved tree.
- **Fix:** a block that is no list is a block, unless other lists or pieces show a tree. Refusing the key would have broken programs that copy a version's blocks.
- **Test:** `test_exact_input.py::test_a_block_may_have_the_key_of_a_list`.
- **Cost:** none.
