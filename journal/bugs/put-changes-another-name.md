# Putting one name of a hard-linked file changed the others

- **Found by** a tester (a model): F6; `put-changes-other-hard-link`.
- **Showed** as `step-100` reading the bytes that were put as `latest`. A library's `erase` of the first name dropped the others.
- **Cause:** further names follow whatever block has the first.
- **Fix:** the writer's thread compares its keys and erasures with the base's links before it hands in, and aborts. That is below all four languages.
- **Test:** `test_exact_input.py::test_a_put_changes_no_other_name`.
- **Cost:** each rank of a version on a base, other than a save, makes one lookup in the base's index during its commit. If the base cannot be read for the Store's timeout, the version is aborted. Two names of one file must be put by one rank.
