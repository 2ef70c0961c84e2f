# Under `cairn exec`, a sign that could not come went unnoticed

- **Found by** a tester (a model): `exec-never-saves-file-that-stays-open`, `exec-misses-end-that-a-child-gives`, `exec-misses-a-rename-by-mv`.
- **Showed** as twenty checkpoints with no version, no file and no message.
- **Cause:** only `MPI_Finalize` complained, which a killed job never reaches.
- **Fix:** the job stops at a second sign for a held checkpoint, when a stub has moved with no hooked call, and when `system("mv ...")` of a new file fails. Any other missing sign gets a warning after a minute, and a stop at `--deadline`.
- **Test:** `test_exec_rules.py::test_an_end_that_cannot_come_stops_the_job`, `test_exec_differential.py`.
- **Wrong guess:** stopping when an unsaved file is written anew. It was dropped by reasoning, as CP2K rewrites its wave function many times before each sign.
