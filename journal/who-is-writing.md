# Who is writing

## The problem

A version commits when all its ranks have finished, and the writers state how many there are. In 0.2.0 a process that
stated nothing was rank 0 of 1, unless it was a command under one of three launchers. So under `prterun`, and in any
library call with no participant, the first process to finish made its part the restart point.

## What launchers say

| Launcher | Seen in its ranks' environment |
|---|---|
| Open MPI 4.1 and 5.0 | Rank, count, local rank, and a namespace |
| `prterun` of Open MPI 5.0 | `PMIX_RANK`, `PMIX_NAMESPACE` and `PRTE_LAUNCHED`. No count |
| MPICH's Hydra | Rank, count and local rank. No job ID |
| Open MPI 4.1 with no launcher | `MPI_Init` itself sets `PMIX_RANK=0`, beside `OMPI_MCA_ess=singleton` |

Those were run. The variables of Flux, PALS and `blaunch` are from their manuals and from published job scripts. The
rest of the table in `src/client/launch/signs.cpp` is from memory of their manuals. None of those was run: the tests set
their variables. A wrong name there costs a refusal if the real one ends in `RANK`, and is a hole if it does not.

## Options

| Option | Verdict |
|---|---|
| Let the store notice a second job with the same ID | Too late: the first part has committed, and a wait for others would slow every lone writer |
| Always demand a participant | Safe, but breaks every serial program |
| The library takes rank and count from the launcher | A program in which only rank 0 saves would wait out its deadline at each checkpoint, and Hydra gives no token |
| **The library refuses; commands take what the launcher gives and ask for the rest** | Chosen. The error comes at the first call, and names both ways out |

"Not stated" had to differ from "one". `Participant::ranks` now defaults to 0, as it always did in C, so no layout changed.
Taking an empty job token as the sign would have refused `{0, 1}`, the obvious way to say "I am alone".

## Rules

- The innermost known launcher counts. An ordered list first decided which that is; see
  [several launchers](several-launchers.md) for what replaced it.
- Under no known launcher, any numeric variable whose name ends in a word such as `RANK` or `PROCID` is a sign. A false
  sign costs `--ranks 1`; a missed one costs a checkpoint. Counts alone are no sign, since batch scripts export them, and
  neither are the indices of job arrays.
- A program under another MPI's launcher sees worlds of one rank each. The MPI helpers compare that with the environment.
- Processes that `ssh` or `xargs` starts carry no sign, and nothing can find them. Nor can rank 0 of `srun` be told from
  a batch script if its step's variables were removed.

A first guess was that a `PMIX_RANK` with no count always means a launcher. That would have refused every Open MPI 4
program that is started by hand.

## The end of a program

Destroying a `Store` cancelled its commits, with no word. Now it waits for those that nobody has waited for, and so does
exit. The exit hook is an ELF destructor and not an `atexit` handler, so a program's own handlers get to wait first.
A commit with borrowed memory is aborted instead: by then `main` has freed its vectors, and waiting would commit garbage.

## Fork

A child has the parent's objects without their threads. Each shared object has a deleter that does nothing in a child, and
each call checks a counter that `pthread_atfork` raises. Python had that already, and now shares the code.

## Arrays in Python

`Array` had a `shape` but was indexed by coordinates, so dask summed a quarter of one. Changing what `[]` means would have
given programs that follow the manual other cells, in silence. So `Array` lost its `shape`, which the manual never named,
and `view()` gives an object that has one and follows NumPy.
