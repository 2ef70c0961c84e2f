# Erasing a block that had replaced a link brought the link back

- **Found by** a tester (a model): `erased-name-comes-back`.
- **Showed** as an erased name that was listed again, with another file's bytes.
- **Cause:** a version on a saved tree inherits its lists, and only a block of the same name hid a link.
- **Fix:** such an erasure also puts an empty, reserved block that hides the entry, until the next `save`.
- **Test:** `test_exact_input.py::test_a_name_that_is_erased_stays_gone`.
- **Cost:** a new reserved key.
