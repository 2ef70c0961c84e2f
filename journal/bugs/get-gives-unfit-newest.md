# `get RUN newest` gave the bytes of an unfit version

- **Found by** a tester (a model): `get-newest-unfit`.
- **Showed** as a warning and exit 0. So did `read`.
- **Cause:** only `restore` refused an unfit `newest`.
- **Fix:** `get`, `read` and Python's `run.open()` refuse it too. Naming the ID still reads it.
- **Test:** `test_history.py::test_newest_gives_no_unfit_bytes`.
- **Cost:** a script that means that version must name its ID.
