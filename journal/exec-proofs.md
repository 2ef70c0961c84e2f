# `cairn exec` commits only on proof

## The problem

Release 0.6.0 had [watchers](exec-watchers.md): a thread in each rank that committed a checkpoint when the program made no barrier. They went by timers, by the digits and words in names, and by what each rank had done last time. Each fix of a wrong guess added a guess. Testers (models) left 25 scripts open, of which 4 lost data and 12 gave wrong answers.

## The rule

A version is made only inside a call that every rank that may write is in, after the declared end, with no file open for writing. With the older files that it names, it is the folder as a kill in that call would have left it. Nothing amends it. Time and guesses may stop a job, but never make a version.

Gone are the watchers, their roll calls, provisional commits, late files, saving again, withdrawals, remembered habits and `cairn.unconfirmed`. What a program cannot show by its calls, the user now says, with `--writers`, `--end deleted:` and `--self-contained`.

| Rejected, without being built | Why |
|---|---|
| Commit each later deletion or rename | A program that makes room would get an empty restart point |
| Wait for a quiet meeting | Two barriers before the last step defeat it |
| Let a version inherit all undeleted files | Each restore would bring every old checkpoint. So it only names their versions, in `cairn.needs` |
| Commit at the first sign | Headers often come before other ranks' files |
| `MPI_Pcontrol`, or hooks in ADIOS2 or SCR | Whoever can add those can add a barrier |

## A close is no proof

Python's `with` closes a file on the way out of an exception, and mpi4py then calls `MPI_Finalize`. Release 0.6.0 committed, and marked the version unfit if it was smaller than the last and the exit came within 2 s. Now such a commit is only prepared. Each rank votes at its next call of MPI or clean exit, and another exit vetoes.
A thread keeps the version's deadline alive meanwhile. A rank that needs the version forces all votes, or it could wait for a rank that waits for it. The price: a program that makes no call of MPI between checkpoints is one behind after a kill.

## Giving the bytes back

A program with no proof is stopped at its second checkpoint. A first prototype then had nothing to give it, as the first was in an open version, which cannot be read.

| Option | Verdict |
|---|---|
| Commit what there is, as unfit | It needs all ranks, and the lack of a meeting is why the job stops |
| Keep the bytes in each rank's memory | Ranks have none to spare, and the launcher kills the others as soon as one stops |
| Always write through to the file system | That is the stall that `exec` removes |
| **Write through until these flags have saved a checkpoint, and after one of up to 4 MiB** | Chosen. The stubs are real files already, so one rank can rename them all |

The flags' digest is in the version, so a chain of jobs pays once. On a loaded machine, one run of `bench/exec.sh` had first stalls of 0.3 to 1.2 s for 256 MiB, beside the library's 0.28 s. A large checkpoint after the first still cannot come back.
The files go to a hidden folder. Under their own names, a half would mislead the next job, and a whole one would be in its way. If the job is killed first, the next one does the same. A full disk costs only the copy.

Linux's NFS client widens a write to its whole page unless the file is locked, so two hosts could zero each other's bytes in a copy. MPI-IO's writes therefore use `O_DIRECT` there. That came from reasoning, not from a failure. The first form set the flag on the stub's own descriptor, and a test with a folder that only calls itself NFS showed that a refused copy then stopped the job.

## The first checkpoint tests the flags

An `--end` that comes too early makes the calls of a right one, up to the commit. The prototype saved such halves in silence, where 0.6.0 had caught some. So one file, `probation.cpp`, still reads names and clocks. It acts only around a job's first commit, and can only stop the job, with that version unfit.
A rank begins each checkpoint with names like those of the last, so a new kind of name straight after the commit is suspect. Waves of ranks and quick turns of writers cannot be told apart, so both stop until `--writers` says which it is.

Three wrong guesses stopped correct programs. Old scripts showed two, and reading the third:

- `chk.a` and `chk.b` in quick turns were two kinds. Names that differ in one letter are now one, as in 0.6.0.
- A file that only probed the folder passed for a first checkpoint with no end.
- A rank that waited 2 s for its turn between two levels of one folder passed for one that had computed. Now only a meeting at which all have long been idle shows that, and files of one folder never count.

A tester (a model) then found three ways in which this fell short:

- A standing rule pruned the last whole version before the half turned unfit, and the next job took the run for one that had never got going. A version on probation now names the one before it in `cairn.needs`, and only a half with no parent lets a job start afresh.
- A program whose end never comes deleted its first checkpoint just before the open that stopped it. The deletion now stops it.
- On one rank, `chk.100.0` and `chk.100.1` each became a version, as each close is a meeting. With no barrier between, that now needs `--writers`.

## Two plain bugs

- **Inodes.** Stubs on two file systems can share a number, and hosts number devices differently. The first rank to meet a file system now numbers it, by a link in the private folder.
- **Reading back** scanned all of a file's writes. An index by width and offset now finds them, and drops a write that a later one replaces exactly. Its test makes 400,000 writes and reads in under a second.

## What was run

`test_exec_outcomes.py` has each of the 25 programs, and [the reference](../docs/reference/exec.md#what-nothing-can-tell) has the cases that nothing can tell. LAMMPS and MPI-IO ran on 64 ranks and restarted on 48, with the bytes of plain runs. GROMACS ran on 1, 2 and 3 ranks, and CP2K on 1 and 2. With a PME rank and no `--writers one`, GROMACS was stopped at its second checkpoint, and got the first back. Versions that 0.6.0 had stored restarted. On two NFS clients, LAMMPS, p4est and MPI-IO restarted, and a shared file came back whole.

## Weak spots

- [An early `--end`](exec-early-end.md) passes if two barriers or, for most steps, 2 s come before the rest. The job prints the first version's files for that reason.
- Some checkpoints that 0.6.0 saved are not saved, as no meeting follows their sign: before an error's status, `_exit`, or an exit that the others never join. The job says so.
- `cairn.needs` is fixed when a version opens, so it may spare one too many.
- A file system that cannot punch holes stays full after a failed copy.
