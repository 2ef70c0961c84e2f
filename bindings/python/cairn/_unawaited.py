"""Failed commits that nobody has waited for, in a forked worker of multiprocessing.

Such a worker ends with os._exit, which leaves the library no chance to change the exit status.
"""

import multiprocessing
import os
import sys
import threading

from . import _native


def guard_forked_worker() -> None:
    """If this process is one, it will end with status 1 unless each such commit has been waited for."""
    forked = multiprocessing.parent_process() is not None and multiprocessing.get_start_method() != "spawn"
    if forked and all(thread.name != "cairn-exit" for thread in threading.enumerate()):
        threading.Thread(target=_guard, name="cairn-exit", daemon=False).start()


def _guard() -> None:
    # The main thread counts as ended once it waits for the others.
    while others := [thread for thread in threading.enumerate()
                     if thread.is_alive() and not thread.daemon and thread.name != "cairn-exit"]:
        others[0].join()
    if _native.tell_unawaited_failures():
        try:
            sys.stdout.flush()
            sys.stderr.flush()
        finally:
            os._exit(1)
