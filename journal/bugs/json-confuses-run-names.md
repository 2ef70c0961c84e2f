# JSON did not tell apart names that are not UTF-8

- **Found by:** a tester (a model), as G19 (`json-confuses-run-names`).
- **How it showed:** Two runs with Latin-1 names were listed alike.
- **Cause:** Only keys and arrays had a member with their exact bytes.
- **Fix:** The one encoder adds NAME_hex beside any such member. The list of runs has an object for such a name.
- **Test:** tests/system/test_exact_output.py.
- **Cost:** A copy of each value that is printed.
- **Tried:** Python's lone surrogates would keep the list's type, but strict parsers refuse the whole text for them.
