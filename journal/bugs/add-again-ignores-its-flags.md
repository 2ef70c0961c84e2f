# A repeated `cairn add` ignored its flags

- **Found by:** a tester (a model), as O21 (`add-again-ignores-its-flags`).
- **How it showed:** It exited 0 for a corrected rack, folder and capacity, and changed none.
- **Cause:** It enlisted the file's entry without comparing.
- **Fix:** A flag that differs from the entry is refused.
- **Test:** tests/system/test_member_files.py.
- **Cost:** None.
