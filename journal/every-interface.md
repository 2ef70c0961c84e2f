# Every interface beside the C++ library

**Problem.** Each interface had been timed only on the sizes that it was tuned to, and the mount, `exec` and xarray never beside the library.

`bench/interfaces/ratios.py` saves and reads the same new data through all of them, checks it, and prints each one's time over the library's. Its inputs are 3 blocks of 3 KB, 20,000 of 800 B, 900 of 143 KB, and 3 of 52 MB.
Six nodes are in memory, with TLS. `save` and `restore` are whole processes, so the library's time includes connecting there.

## The gaps, worst first

These are three single rounds in turn on an idle machine, whose host withheld CPU time in three of the six. A time limit cut most of them short, so the rows marked * are from a machine at a load of 40 to 190.

| Over the library | 0c190bc | Now | Why |
|---|---|---|---|
| The mount, 60,000 such files by whole paths* | 1,200 in one run | Not changed | Each path asks the coordinator what the version's name means |
| The same from within the version's folder | 75, 119, 153 | 75, 138 | Four calls of FUSE for a file, where a get takes 3 µs |
| `restore` of those files | 7.9, 8.4, 9.3 | 8.7, 8.0 | `cp -r` takes 7.0 to 9.3 too |
| `exec`, a first checkpoint through a view* | 3.3, 2.3, 3.7 | 2.3, 2.2, 1.3 | Its copy on disk |
| Python's `read_many` of small boxes | 3.0, 2.6, 3.1 | 2.1, 2.0, 3.0 | Checks for each box, in Python |
| `save` of the small files | 2.7, 2.2, 2.8 | 2.6, 2.8 | 14 system calls for a file, which show whether it changed |
| Python's loop of small `get` | 2.0, 1.9, 3.3 | 1.6, 2.4, 2.0 | Checks for each call |
| Python's small sections and boxes, put | 1.4 to 1.9 | **1.7 to 2.8** | The library's own got a third quicker, and Python's 2 µs a call stayed |
| Fortran's and C's small gets and sections | 0.7 to 1.8 | 1.0 to 2.8 | Not traced. Single rounds of 30 to 70 ms differ by as much |
| Large files: the mount; `restore`; `save` | 2.3, 1.5; 1.6, 1.2; 1.3, 1.0 | 1.7; 1.5; 1.0 | |
| xarray's read of a whole array of small boxes | 1.2 to 1.4 | 1.2 to 1.3 | |
| `exec`'s later checkpoints* | 0.9 to 1.5 | 0.7 to 1.8 | Too noisy to judge against the goal of 1.2. Nothing was changed for them |

Large blocks through C, Fortran and Python lay from 0.7 to 1.7 in one busy round. [Small blocks](small-blocks.md) and [far keys](shares-of-small-blocks.md#the-node-looks-up) have their own entries.

## A first checkpoint through a view

Until its flags have saved one, a checkpoint is also written to its stubs. Through a view that is 65,000 writes of 1 KiB from each rank, all under one file's lock.

| Option | Verdict |
|---|---|
| A log for each rank, replayed when files are given back | The quickest. But writes that only messages had ordered would come back in the wrong order, and such a program is just what stops a job |
| Map the stub | Right only on one host's file system |
| **In a collective write, the ranks exchange their rows, and each writes stretches of 1 MiB** | Chosen. When the call returns, the disk has what it had before |

The first try exchanged a whole call at once and gained nothing: six copies into fresh memory took a fifth of all samples. Windows of a stretch for each rank were no better until their buffers were kept.
With that the writes fell from 17% of the samples to 6%, and the stall from 0.75, 0.84 and 0.78 s to 0.56, 0.86 and 0.45.
Independent writes, and what a call has beyond 128 MiB, still go row by row. No shared file system was timed, where the gain should be larger.

## The mount's names

A version's name may come to stand for other bytes, after `cairn rm` or a loss, and `step:N` after any commit. Letting the kernel keep it for a moment would end the worst gap, and serve a deleted version to a script that saves it anew.
A lease that `rm` waits out would make an answer depend on a timer. So a path costs a round trip of 0.7 to 2 ms, which a tool spares by working from within the folder.

## Fortran's empty section

gfortran 12 passes `x(6:4)` and an assumed-size `x(*)` to an assumed-rank argument with descriptors that are equal in every word, as printing them showed again. Only a procedure for each rank tells them apart.
That would stop callers from passing on their own assumed-rank arguments, [and quadruple the module's compile time](c-and-fortran.md#an-empty-share). The refusal stays.
