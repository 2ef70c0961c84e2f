# The Python package

All timings here are from a 32-core machine with a load of 50 to 130 from other builds, so a ratio within about
0.25 of 1 says little.

## Ctrl-C during a wait

Python runs signal handlers only when its main thread asks. A call that waits for an hour for room never asks.

| Option | Cost | Trouble |
|---|---|---|
| Short timeouts in a loop | None | Only `wait_next`, `persist` and `Commit::ready` have one. A blocked put or a read from a stalled archive has none |
| Make each call on a worker thread, and wait for that in Python | Tried with a `ThreadPoolExecutor`: a read from a remembered frame took 51 µs, against 1.3 µs direct | An abandoned call goes on, writing into `out` after the exception, or claiming a run |
| The library's waits ask a hook of their own thread every 50 ms | None without a hook | Each wait on the caller's thread must go through `base/interrupt.hpp`, with no lock held |

The third is in use. From SIGINT to `KeyboardInterrupt` took 18 to 64 ms in a commit, the abort included, and 38
to 150 ms in `wait_next`, whose polls slow down to 200 ms.

The obvious place for the hook was `check_stop`, which the waits already call. But `Seat::wait` calls it under the
lock that the network thread needs, and a handler may itself save a checkpoint, so the hook has points of its own.
The first version woke every waiting thread each 50 ms, with or without a hook; now only those with one wake.

## Exit and fork

An asynchronous commit is watched by an ordinary Python thread, not from `atexit`. Python joins such threads at
exit, also in `multiprocessing`'s workers, and the thread keeps the store and any borrowed arrays alive.

Python ends a daemon thread that asks for the GIL during exit by `pthread_exit`, which would unwind through a
destructor and abort. Such a thread is parked instead.

A forked child never destroys its parent's objects, as that would abort the parent's version. The buffer arena's
lock is taken around `fork`, so that the child can connect anew.

## Building

pip builds in an empty environment, and fetches the backend from an index. That fails on a machine with no index,
as many clusters are, for setuptools and scikit-build-core alike. So the backend is in the tree: it runs CMake and
writes a zip file.

The module uses the buffer protocol and not `pybind11/numpy.h`, since Debian's pybind11 2.10 is older than NumPy 2
and its changed ABI. The tests pass with Python 3.11 and NumPy 1.24. With Python 3.13 and NumPy 2.5 they were run
once, without the MPI test, and passed.

An install from a git URL took 8 CPU minutes. Without optimisation it took 6.7, as parsing dominates, so the test
keeps the user's flags.

## Speed

Time against C++ in `bench/interfaces/languages.py`: medians of 3 rounds at first, and of 5 afterwards.

| Case | First | Afterwards | What changed |
|---|---|---|---|
| `bulk_write`, `bulk_read` | 1.18, 0.78 | 0.87, 1.01 | Nothing; this is the noise |
| `small_read_many` | 5.12 | 1.49 | `Version::get_blocks` |
| `small_read_each` | 2.49 | 1.30 | The same |
| `section_read` | 1.85 | 0.82 | The same |
| `small_write` | 1.61 | 1.31 | Less Python in `put`, and no encoding of ASCII keys |
| `small_write_many` | | 1.07 | `put_many` |

At first a typed read looked each key up twice, once to check `out` and once to read, and made a `Block` for it.
Strided blocks were read one after the other, with a round trip each. `get_blocks` checks the type and shape in the
one lookup, and scatters from the frames with the arrays' code.

What is left is 0.5 to 1.5 µs a block, for the call and for NumPy's export of a buffer. Reading NumPy's structs
directly might save part of it, but ties the wheel to that ABI, and was not tried.

## Slices

A slice of a block is a set of byte ranges. One request for each would make `block[:, :, 5]` one for each element.
Instead, ranges are joined across gaps of under 64 KiB, in which no frame fits, and NumPy picks from the joined
spans. The tests count the bytes that reach the process's sockets, and hold them to the frames that a slice touches.

Indices of a global array are coordinates, so `-1` cannot mean the last cell. Its slices are masked arrays, since a
plain one would pass uncovered cells off as data.

## Rules that the user's manual leaves out

Names and keys are `str` or `bytes`. They come back as `str`, in which
bytes that are not UTF-8 are lone surrogates, as in `os.listdir`.

A data frame's integer columns may become floats only if all their values are present, and below 2^53. A single number comes back as an array of one.

An `out` must have the result's type and shape. It may have any strides, and is filled frame by frame. Only a slice with
gaps may go through scratch memory, of at most 16 MiB.

| Event | Result |
|---|---|
| Any call | Releases the GIL. Threads may share every object, a transaction included |
| A signal during a wait | Python's handler runs within about a quarter of a second, and may use the store. It gets `Invalid` if it repeats the `begin_next`, the put or the first listing that it has interrupted. If it raises, as Ctrl-C's does, the call ends and nothing more is written to its `out` |
| Ctrl-C in a `put` | The version is aborted, as part of the block may be on its way |
| Ctrl-C in `commit` | An abort is asked for. It may come too late; `run.outcome` tells |
| The interpreter exits | It waits for asynchronous commits, and warns of one that failed with nobody calling `wait`. The exit status is then not 0, in a worker of `multiprocessing` too. Other open transactions abort |
| `fork`, as in `multiprocessing` | The parent's objects raise `Invalid` in the child and never affect the parent. Pass them as arguments, which pickles them, or connect again |
