# A save at the interpreter's end hung or failed

- **Found by:** a tester (a model), as `python-background-commit-at-exit-hangs`, `python-save-at-exit-fails-to-import`
  and `python-atexit-aborts-a-borrowing-commit`.
- **How it showed:** From a `__del__`, `put` raised `ImportError`, and `commit_async` never returned.
- **Cause:** By then nothing can be imported, and no thread starts.
- **Fix:** The helpers are found at the import. After the package's exit handler, a commit needs no thread.
- **Test:** `test_a_last_save_as_the_interpreter_ends`.
- **Wrong at first:** The test put only an integer. For floats, NumPy's own `any()` imports a module.
