# A commit that fails unseen fails the program

## The problem

A program that called `commit_async` and returned from `main` waited for the commit, printed its failure, and exited 0. The next job
of a chain then started with no checkpoint.

## The rule

The process counts failed commits that nobody can wait for any more, whether their `Store` ended first or the program did. If the
count is not 0 at exit, status 0 becomes 1. Any other status stays.

| Option | Against it |
|---|---|
| `_exit(1)` or `abort` when the failure is found | Ends a program that only closed a `Store`, and loses its output |
| `fflush(NULL)` and `_exit(1)` in the library's destructor | Fortran's units and unsynchronised C++ streams are flushed by destructors that run later. It also hides the program's own status |
| An `atexit` handler from the first commit | Runs before the program's earlier handlers, which may yet wait |
| The destructor adds an `on_exit` handler, which calls `exit(1)` | Chosen |

A handler that is added while the libraries' destructors run is called after the last of them, and `on_exit` gives it the status.
glibc lets a second `exit` go on with the remaining handlers and the flush of stdio. The libraries are linked with `-z nodelete`, so
that a `dlclose` leaves both the count and the handler's code.

Python waits for each commit in a thread of its own, so it counts a failure at once and takes that back at `wait`. A forked worker of
`multiprocessing` ends with `os._exit`, which runs no handler. There a thread outlives the others and ends the process itself.

A program's own `_exit` or `quick_exit` waits for nothing, and keeps its status.
