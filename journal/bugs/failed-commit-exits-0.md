# A program whose last commit failed exited 0

- **Found by** a tester (a model): `failed-commit-at-exit`, `failed-commit-at-exit-in-python`.
- **Showed** as a line on standard error, no version, and a next job that started.
- **Cause:** the failure of a `commit_async` that nobody waited for was only printed.
- **Fix:** the process counts such failures, and an `on_exit` handler turns status 0 into 1.
- **Test:** `test_processes.py::test_a_failed_commit_that_nobody_waited_for_fails_the_program`, `tests/python/test_process.py::test_exit_fails_for_a_commit_that_failed`.
- **Cost:** the libraries are linked with `-z nodelete`. A program that means to go on must wait for the commit.
- **Design, and what was rejected:** [exit-status.md](../exit-status.md).
