# Real programs under `cairn exec`, killed at random

A tester (a model) who had not written [the rule](exec-proofs.md) followed the guide with real programs, on one loaded machine with Open MPI 4.1 and ext4.

## The runs

A run was killed up to three times, a random moment after one of its checkpoint's names changed, and then ran to its end. A kill was SIGKILL for all ranks or for one, or SIGTERM for the ranks or the launcher. GROMACS got only SIGKILL.

| Program | Ranks | Runs | Kills | What was equal |
|---|---|---|---|---|
| GROMACS 2022.5 | 1, 2, and 3 with one for PME | 62 | 124 | The last positions and velocities, to an unbroken run's |
| AMReX 27.01, with particles | 1, 3 | 19 | 57 | Every version's files, but for the order of particles |
| Athena++ | 1, 3 | 11 | 33 | Every version's bytes after the text, but for the padding of two structs |
| PETSc 3.18: binary, MPI-IO, HDF5 | 1, 3 | 19 | 57 | Every version's bytes, or with HDF5 its data |
| CP2K 2023 | 1, 2 | 6 | 18 | The positions at each restart and at the end |
| PnetCDF, p4est, h5py | 2, 3 | 9 | 23 | Every version's bytes, or with h5py its data |
| LAMMPS 2022 | 1, 2, 3 | 11 | 32 | Only the numbers of versions and files |

None differed. Twelve of these runs had a spool. Each row of 0.6.0's table ran with its old flags, but GROMACS with a PME rank was stopped at its second checkpoint, and named `--writers one`. So was PETSc's binary viewer on three ranks, whose explicit steps have no allreduce.
With `amrex.async_out`, AMReX renames nothing and has no last file. All four choices of flags were stopped, with no fit half.

## Check the reference first

Three comparisons failed for reasons that were not Cairn's:

- **GROMACS counts `-nsteps` from the checkpoint.** With that option, all 6 runs that were killed without Cairn differed from the unbroken one, as they ran further. Without it, all 18 were equal. One of the prototype's 17 runs had differed. Its command was not kept, so this cause is only a candidate.
- **AMReX** may give its boxes to other ranks after a restart, and **CP2K** moved an atom by 0.02 Å in this coarse case. So CP2K, and 11 of AMReX's runs, were compared with a chain of plain jobs that restarted at the same steps.

## Generated programs, against 0.6.0

300 seeded programs mixed names, temporary names, markers, side files and barriers on one or two ranks, many with an `--end` that comes too early. Both releases ran each, and every fit version was compared with the whole checkpoint.
At first, 25 left a wrong version where 0.6.0 had left none, all on one rank. There each sign is a meeting, so what follows before the next barrier had been saved or refused, and was now left out in silence:

- A file of the same kind that gives no sign of its own.
- The second of two renames, if the names differ only in digits.
- An `--also` file, which was then one checkpoint old at the restart.

The first checkpoint now stops these. None of the 300 now does worse in that way. 32 that 0.6.0 ran are stopped, one did not start as Open MPI failed, and 19 leave a wrong version in both releases. Of those, 0.6.0 stopped four later on, which now run to their end.
An `--also` file counts only if the job has not changed it before the commit, as a log changes at every step. Stopping at every rename was tried, and refused a program that sets `chk` aside after its marker.

## Other finds

- Two losses, and halves of one kind on one rank, are in [the rule's entry](exec-proofs.md#the-first-checkpoint-tests-the-flags).
- The stop before a deletion also hit a slow first checkpoint that deleted an older, saved one. It now counts only unsaved files.
- A job in a hurry persisted its restart point before the versions in its `cairn.needs`. They now go with it. If such a version is gone or unfit, the restart says which file it lacks.

## Left as it is

- An early `--end` still passes in silence if a barrier follows it and the rest has names of the same kind, as in 0.6.0.
- A sign that comes once and then no more is noticed only at `--deadline` or the end.
- PETSc on one rank, with checkpoints under 2 s apart, is stopped until it has `--writers one`.
- Athena++ with `nlim=0` writes its last checkpoint straight after its first, and is stopped until it has `--writers any`.
- Under a quota, a program that deletes nothing can be stopped before the job has named `--self-contained`, which takes ten versions.
- The five proofs that nothing can tell held for the programs above. One sign was unused: the `--also` file above.

Not tried: MPICH with these programs, separate hosts, NFS, more than three ranks, OpenFOAM, and the stall.
