# Leads on `cairn exec`

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](exec-proofs.md).

Testers (models) noted these about 0.5.0. "Ran" is a new trial on the real programs, under Open MPI 4.1 on one machine. "Test" means that an existing test or script was run.

| Lead | How | Verdict | More |
|---|---|---|---|
| A deleted checkpoint stays fit | Test, ran | Fixed earlier. Open for a kill within 5 s | [Bug](bugs/exec-revives-a-deleted-checkpoint.md) |
| A note that is a link is left out | Ran | Fixed earlier. A link that is not renamed into place gives no sign, and the job exits 4 | [Open case](bugs/exec-puts-back-the-link-of-the-checkpoint-before.md) |
| Calls with no hook fail | Ran | Of 11, five worked, two are now fixed, and four still give an error | [Bug](bugs/exec-two-calls-miss-a-stub.md) |
| A good read sets `errno` | Test | Fixed earlier | [Bug](bugs/exec-hooks-differ-from-real-calls.md) |
| Preallocation and `MPI_File_set_size` are refused | Ran | Fixed earlier. 40 files of nine random calls on 3 ranks had the bytes of a model. Open MPI 5 and MPICH 5 were not tried | |
| `fts` misses files | Test | Fixed earlier | [Bug](bugs/exec-hooks-differ-from-real-calls.md) |
| A job that has lost its run leaves stubs | Ran | None. They are hidden and sparse, and the next job removed them | |
| Background threads give halves | Ran | Fixed in part, and open | [Bug](bugs/exec-splits-a-checkpoint-of-background-writers.md) |
| `--also` files are of a later step | Read | Open, with a script. A fix was undone earlier | [Bug](bugs/exec-side-file-is-of-a-later-step.md) |
| A refused job has overwritten `--also` files | Ran | Fixed earlier. The file is unchanged, or kept in `.cairn-extra-*` | |
| An end file that is rewritten within one tick gives no sign | Ran | Not shown in nine tries, on a kernel with fine time stamps. A file system with coarse ones was not tried, and the code still depends on them | |
| Two file systems share an inode number | Ran | Wrong bytes at a restart, now fixed. The stop of a writer is open | [Bug](bugs/exec-mixes-up-two-file-systems.md) |
| `fclose` of a stream in memory gives the sign | Ran | Now fixed | [Bug](bugs/exec-trusts-a-memory-streams-descriptor.md) |
| A full spool | Ran | None. 40 MiB were saved whole with a spool of 1 MiB | |
| `execve` with a spool | Ran | None. The last version was whole | |
| A partial change marks a whole version unfit, as with a shorter Fortran stream | Ran | It stays fit after 2 s and two barriers. Sooner, it looks like the rest of that checkpoint. The manual now says so | |
| `--end Close` is taken for a pattern, and `{step}` passes | Ran | None. Both jobs exit 4. Any word can be a file's name, and arguments can have braces | |
| Open MPI's stale semaphore hangs a restart | Read | Not Cairn's. The guide now names it | |
| Reading back is quadratic | Ran | Open | [Bug](bugs/exec-cannot-tell.md) |
| Four pairs of scripts show one bug each | Test | Fixed earlier | |
| ABINIT with `iomode 3` fails | Read | Unknown. Its likely cause, `errno`, is fixed, but ABINIT was not run again | |
| Fortran's deletion of the end file gives the sign | Ran | Fixed earlier | [Bug](bugs/exec-sign-comes-early.md) |
| An open file that is replaced cannot be read | Test | Fixed earlier | [Bug](bugs/exec-hooks-differ-from-real-calls.md) |
| `--also` truncates the job's output | Test | Fixed earlier, unless `--also` spells out that name | |
| A site's spool loses a reported checkpoint (L2) | Test | Fixed earlier | [Bug](bugs/exec-spool-loses-reported-checkpoint.md) |
| A flag file orders a read, or messages order A, B, A (W3) | Ran | The first is open. The second is refused, and saves nothing | [Bug](bugs/exec-cannot-tell.md) |
| A large group of serial HDF5 is refused (P16) | Ran | h5py saved one of 12,000 members. The bound on reading back remains, as a refusal. ROMIO's tests and NFS were not run again | |
| A mesh is in only one version (D25) | Ran | A restart sees it. Open after a prune | [Bug](bugs/exec-cannot-tell.md) |
| Steps count 1, 2, 3 (D26) | Read | None. Rules go by the steps that `ls` shows. A number from the name would be a guess, and would change old runs | |
| Never run on separate hosts, NFS 3, Lustre or GPFS (U10) | Read | Still untried, as are Slurm, ADIOS2 and PyTorch. No script can show it on one machine | |

## The tests on a starved machine

The 216 tests of the watchers, rules, cases, spool and habits ran with up to two delays of 1.4 s, and many short ones, at random lines of each rank's program. Then 216, without the spool's, ran while ranks were stopped 328 times for 3 s. All of the second set passed. A launcher that stood still for 3.5 s lost no message in six tries.

**One test needed its job to start within a second.** In `moves_by_child`, an earlier meeting then used up the look for a child's rename, and the next look comes 1,000 times its length later. Reading found that, and a delay of 1.1 s failed it ten times of ten.
The program now meets until it is stopped. That the very next meeting stops it is tested by `folder_moved_by_a_child`, which has no earlier one.

These ways remain, as the product's own rules go by time:

| Tests | Fail if |
|---|---|
| Those of a call that comes "straight after" a commit | A rank stands still for 2 s between two calls that follow each other. That time now starts after the commit's own cleaning up |
| The spool's, which pause all nodes, and `closes_half_and_aborts` | The program's thread stands still for 1 s just after the sign, while its watcher runs. The delays failed two of the spool's so |
| Those of exits, and of a second program in the launch | A process stands still for about 10 s |
