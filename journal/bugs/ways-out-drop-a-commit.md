# Some ways out dropped a background commit in silence, or never ended

- **Found by:** a tester (a model), as `exception-cancels-a-commit-in-silence`, `quick-exit-drops-a-commit`,
  `failed-commit-kills-a-pools-worker` and `close-waits-for-its-own-open-version`.
- **How it showed:** Status 0 with no checkpoint and no word, after `quick_exit` or after a caught exception had dropped
  a borrowing commit. A pool's worker was ended in its task. An exit waited for a commit that waited for the program's
  own open version.
- **Cause:** Each way out had its own code, or none. Any exception counted as word of the failure, and a thread guessed
  when a worker had ended.
- **Fix:** Every ending first aborts what cannot commit, then waits, then tells. `quick_exit` has a handler. Python
  wraps `os._exit`, `os.execv` and `os.execve` at its import, which also replaces the guessing
  thread, as workers end by `os._exit`. With a status other than 0 these only tell, since a watchdog must not be held
  back.
- **Test:** tests/system/test_processes.py, the case `throw` in test_borrowed.py, and tests/python/test_process.py.
- **Wrong at first:** The wrapping began at the first commit, and so missed `from os import _exit`. And the exit aborted
  every open version, also one of another run that an older `atexit` handler was to commit. A tester (a model) showed
  both. Names that modules have bound are now replaced too, and only what holds up a commit is aborted.
- **Limit:** C's `_exit` and `exec`, `MPI_Abort`, a signal, and an alias of `os._exit` from before the import cannot be seen.
- **Wrong a second time:** As daemons, the watchers were joined only after the program's exit handlers, which could free
  lent memory. A watchdog was taken for a worker, a late commit was waited for at once and so hung two ranks, and an
  `exec` that could not work aborted versions. Another tester (a model) showed all four. Watchers are ordinary threads
  again, and notice the program's end themselves. A late commit has none, and is collected by whoever waits.
