# Some ways out dropped a background commit in silence, or never ended

- **Found by:** a tester (a model), as `exception-cancels-a-commit-in-silence`, `quick-exit-drops-a-commit`,
  `failed-commit-kills-a-pools-worker` and `close-waits-for-its-own-open-version`.
- **How it showed:** Status 0 with no checkpoint and no word, after `quick_exit` or after a caught exception had dropped
  a borrowing commit. A pool's worker was ended in its task. An exit waited for a commit that waited for the program's
  own open version.
- **Cause:** Each way out had its own code, or none. Any exception counted as word of the failure, and a thread guessed
  when a worker had ended.
- **Fix:** Every ending first aborts what cannot commit, then waits, then tells. `quick_exit` has a handler. Python
  wraps `os._exit`, `os.execv` and `os.execve` from its first background commit on, which also replaces the guessing
  thread, as workers end by `os._exit`. With a status other than 0 these only tell, since a watchdog must not be held
  back.
- **Test:** tests/system/test_processes.py, the case `throw` in test_borrowed.py, and tests/python/test_process.py.
- **Limit:** C's `_exit` and `exec`, a signal, and a name that Python bound to `os._exit` before the first commit cannot
  be seen.
