# `cairn exec` took opening for writing, and missed buffered writes

- **Found by** a tester (a model): `exec-commits-an-empty-probe`, `exec-commits-empty-file-as-restart-point`, `exec-probe-file-starts-the-deadline`, `exec-commits-while-reopened-files-are-open`, `exec-marks-whole-checkpoint-unfit`, `exec-refuses-prealloc*`, `exec-shorter-stream-file-spoils-the-last-version`.
- **Showed** as an empty file for a restart point, as versions that lacked files, and as whole ones marked unfit.
- **Cause:** a creation or a reservation counted as a write, a reopened file did not count until its first, and one rank judged a file that all wrote.
- **Fix:** only bytes make a checkpoint, and a reservation only sets a size. A descriptor that may yet write holds the commit; one that has read and then writes amends the version. A partial change is still refused, but long after the commit it marks nothing.
- **Test:** `test_exec_rules.py::test_a_correct_program_is_saved`.
- **Wrong guess:** that holding the commit was enough. The buffered write then looked like a file opened after the sign, and was refused.
