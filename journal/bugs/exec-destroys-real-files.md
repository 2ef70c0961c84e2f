# `cairn exec` destroyed real files

- **Found by** a tester (a model): `exec-stops-job-halfway-through-real-checkpoint`, `exec-lets-real-checkpoint-go-before-commit`, `exec-also-overwrites-file-behind-link`, `exec-cannot-put-back-read-only-file`, `exec-also-truncates-the-jobs-output`.
- **Showed** as a user's only checkpoint half overwritten or gone, and as another case's input replaced through a link.
- **Cause:** real files were handed out, deleted and truncated at once, and checked afterwards.
- **Fix:** a real file's first change is refused. Its deletion only moves it, until a commit is confirmed. A restart keeps what it replaces, follows no link, and leaves alone an open file that only a wildcard names. `truncate` had the same hole.
- **Test:** those of `test_exec_rules.py` on real and side files.
