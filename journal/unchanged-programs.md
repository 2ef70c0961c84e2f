# Unchanged programs

Most simulations write through HDF5, MPI-IO or plain files. With `cairn save` they first wrote to the slow file system, so Cairn made their stall longer.

## Where to stand

| Option | Against it |
|---|---|
| Our own `MPI_File_*` | Of 11 codes that were read or run, it covers 4 |
| An HDF5 driver | It covers at most 3 |
| A writable FUSE mount | It sees no MPI call, so it knows no order between hosts. An empty driver took 8 KiB writes at 350 MB/s |
| **A preloaded library below MPI-IO** | Chosen. MPI flattens the datatypes, and its collective calls give the order |

A prototype ran nine programs at about the speed of the library's own calls. It had three holes.

## Files that bypass the hooks

More hooks (`openat`, `mkstemp`, `dup`, `fdopen`, `glob`) narrow this hole and cannot close it: a raw system call or a child passes them all. Two things do close it. The program's
descriptor is `O_PATH`, so a call without a hook fails. And before each commit rank 0 compares the folder with what the ranks report: a real file that is new, a stub that
no rank made, or a written one that is gone, stops the job. Old real files are told by inode, size and time, not by a threshold, as Lustre's times have whole seconds.

Refusing in the child was the first idea. A parent that ignores the child's failure would then commit without the file, so the child writes, and the census refuses.

## Bytes that another rank has not shared

The prototype gave zeros, and found out at the commit. Only the file system can tell a reader at once, since a writer may signal it by any message.

| Option | Against it |
|---|---|
| Publish each write's range in a side file | One more call to the slow file system for each write, and appends race on NFS |
| Byte-range locks on the stub | A strided write is a lock for each row. Lustre has none by default |
| The last writer in the stub's time | Two first writers can each think that it is alone |
| Refuse every read of a gap | HDF5 reads 512 bytes past its metadata, into gaps |
| **A mark for each file that a second rank joins** | Chosen for plain files. A file with one writer costs nothing |

Marks would refuse all of parallel HDF5, so a file that all ranks open through MPI has another rule. Ranks share their small writes at each meeting, a collective read begins with one, and
any other read must start in bytes that the rank knows.

That left a read that starts in known bytes and covers a change made since the last meeting. It got the old bytes, even after a message from the writer, and only the next meeting stopped the job.

| Option | Against it |
|---|---|
| A mark for each rank that writes in an epoch | It would refuse HDF5, whose ranks read metadata while others write cells |
| More collective calls as meetings | It leaves sends open. Chosen only for collective writes to a file that is open for both, which had a barrier anyway |
| Byte-range locks on the stub | As above |
| The reader asks the writers | Each rank needs a thread and a port |
| Post the ranges before each signal, and refuse a read of them | Where all ranks write the same, a slower one reads past its metadata into what it has yet to write. Its refusal would depend on timing |
| **Post the ranges and the first 512 bytes of each write** | Chosen. The reader gets those bytes, and is refused at once if it needs more, or if two writes compete |

A post is a file of its own that appears by a rename, since NFS may show half of an append. The next meeting still stops a reader that has not made the same write, as only that does not depend on timing.

A file that is opened only for writing posts nothing. One that is open for both must post even if nobody reads, since the writer cannot know. With 2 ranks on ext4 at a load of 100, a checkpoint of 64 writes
of 4 KiB, each followed by a gather, took 53 ms (32 to 64 in 5 runs) in place of 20 (14 to 34). With collective writes it took 32 (19 to 37) in place of 24 (22 to 31). A reader opens each post since the last meeting once.

Equal calls still stand for each other. So if ranks write A, B and A again to one place, with only messages between, a read may get B. The commit refuses those writes.

## The end

The user names it. These were found on the way:

- A program that had no meeting between two checkpoints saved them together, at its end, and said nothing. Now a rank that opens a file after its own sign is refused at once.
  That outlawed `--end 'chk.*'` for LAMMPS, whose rank 0 closes two files, and it exposed the next one.
- ROMIO creates a file and closes it inside `MPI_File_open`, which had counted as an end.
- Moving the last checkpoint aside is a rename to a matching name too. Only one that moves new files ends anything.
- A log file that matches and stays open would hold up every commit. It is refused when the next checkpoint begins.

## One library, with no MPI in its build

The plan had an adapter library for each MPI. But the preloaded one must define the MPI names itself, before it knows which MPI will come: Python loads that later, and privately. All the
arguments are integers or pointers, so the hooks pass words, and an adapter shrank to six constants. Building needs no MPI at all.

The name of a checkpoint was to be an attribute. Attributes are given at `begin`, before the rename that names it, so `{name}` comes from the version's files. That also serves versions that `save` wrote.

## Wrong guesses

- Serial HDF5 was refused a read of its own metadata, and the budget for kept writes was blamed. The cause was one write of over 64 KiB, it seems the names of a group
  with 6,000 members, and such a file is still refused. The budget's second half is now kept for calls of up to 8 KiB all the same.
- CLI11 turned the program's argument `[a,b]` into two.

## Figures

From `bench/exec.sh`: 4 ranks, 256 MiB, six nodes on one machine of 32 cores at a load of 60 to 70. So the times show only that nothing is far off.

| Written by | Stall in s: median and range of 6 | Compression |
|---|---|---|
| The library's calls | 0.16 (0.14 to 0.22) | 1.76 to 1.79 |
| MPI-IO, in blocks | 0.20 (0.19 to 0.32) | 1.69 |
| MPI-IO, in rows of 1 KiB | 0.28 (0.13 to 0.31) | 1.69 |
| `ofstream` | 0.18 (0.16 to 0.24) | 1.69 |

In a profile, the codec's search for the grid of untyped bytes costs 0.4 times as much as the encoding. That search, and the digest that lets two ranks' equal writes pass, are what the library's own calls are spared.

[What it costs](exec-stall.md) has the later work on that.

Of 23 of ROMIO's own tests, 15 pass. Seven are refused: they change or reopen a file after its end, or set atomic mode. One fails, as it expects the default hints.
Seven of those that pass leave a file that is the same as without Cairn. `shared_fp` leaves another, as its ranks race by design.

conda-forge's AMReX had no build with MPI, so it was built from its source, as was Athena++. Each lost a rank of four to `SIGKILL`, and went on with three. All cells of
the last output were those of an unbroken run, bit for bit. yt 4.4.2 read the same sum from an AMReX plotfile through the mount as from a disk.

## Across hosts

The machine's kernel has no NFS. Two bindfs mounts with no caching had stood in for it, and found nothing, since caching is the whole difference.

| Stand-in | Against it |
|---|---|
| A FUSE driver that imitates NFS | It would have only the faults that were already known |
| **bindfs, with sizes and names cached for a minute** | Chosen for CI. It holds back no write, and remembers no missing name |
| **Debian's kernel under QEMU's emulation, with its own server and two clients** | Chosen for `tests/nfs/run.sh`. A job takes 10 s or more. Three clusters at once finished no test in five minutes |

Each client has its own network namespace, host name, mount and caches. They share a kernel, a clock, process IDs and MPI's shared memory. This found four faults:

| Fault | Cause | Now |
|---|---|---|
| Appends in turn were refused. On the caching bindfs, a program that wrote at the size that it was told committed half of its records, and nothing said so | The writer's client kept the stub's last byte, and the reader's kept the old size | Both force a `statx`. On NFS, asking for the time also sends the dirty pages, and unlike `fsync` it costs a local disk nothing |
| h5py with Open MPI's ROMIO was refused at its first strided write | ROMIO's driver for NFS always sieves. Only MPICH was given the prefix `ufs:` | Inside `MPI_File_open`, `statfs` names a local file system |
| With the plain driver, `MPI_File_open` found no file | All ranks look at the name before one makes it, and a client remembers that it was missing | A miss refreshes the folder, and looks again |
| `many_calls` lists other names than it expects, and in `deleted_by_a_child`, `rm` cannot remove the folder | It seems that NFS renames the stubs that are held open to keep their inodes' numbers | **Not mended.** A hard link in the private folder could hold the number instead |

No mount by a user who is not root was tried: `/dev/fuse` has mode 0600 on that machine.

## What a tester (a model) found

Each case was read out of the code, and then staged against a run without Cairn. The first six committed other bytes, and said nothing.

| Case | Cause | Now |
|---|---|---|
| `MPI_File_write_ordered` under ROMIO mixed up its records. So did `MPI_File_get_size` followed by a collective write | Without aggregation, a collective write waits for no rank. ROMIO itself counts on that wait | A barrier of the file's group comes first. A meeting would also have shared all kept writes at each call |
| A file's size was stale after a gather or a message, so the next write covered the last | Only barriers and allreduces gave stubs their sizes | All common sends and collective calls do, at the price of one atomic load if nothing is new. Doing it at each write would put a page on the slow file system for each |
| Two ranks appended equal records, and one was kept | Equal bytes at one place pass the check | An append agrees with nothing |
| A version had files of two steps | One rank gave the sign, another wrote, and the only barrier was in the middle of a checkpoint. The sign and the next open shared an epoch | The sign leaves a mark, which a rank looks for from its second file on. From the first on would refuse programs whose rank 0 writes its note while the others begin |
| Half a checkpoint committed when the end's file was only read | Fortran opens for both | Such a file must change, unless it is empty |
| `link/../chk` overwrote `chk`; `fwprintf` left an empty file; a long name's file was left out; `scandir` showed stubs | Paths were shortened as text; cookie streams have no wide side; a stub's name is 28 bytes longer; the C library lists past the hooks | Resolved, refused, refused, translated |
| A job whose child wrote all files ran on and saved nothing | The census waited for a sign | Rank 0 also looks between commits, for at most a thousandth of the time |
| `--history branch` still gave the program the restart point, put its side files back, and made it the parent | A rank begins its version before all know whether any has read | A branch has no restart point at all |

Writing over a committed file was refused, and marked its version unfit, though Fortran and MPI-IO do that whenever a name is used again. Leaving the version fit was no way out, as a wrong
`--end` looks the same at the first write. So the write is allowed, and the refusal comes only if an old byte is left or read: at the close for one rank's file, else at the commit.

## Rules that the user's manual leaves out

With a wrong `--end`, a version may hold half of one. If a committed folder then grows, or a file changes in part,
the job stops and that version is marked unfit. Further files with new names beside it look like the next checkpoint. So does a file that the
program closes after an error of its own. A file that is written only once, such as a mesh, is in only one version, so keep it out of `--match`.

`get`, `restore`, Python and `cairn mount` read these versions. `cairn exec` also restarts from one that `save` wrote, if the saved folder stands for the working folder.

Real files that matched before the job began can still be read.
A link whose own name does not match leads to no stub, and `nftw` and `fts` list stubs under their hidden names.
On NFS, a file that is written and then deleted before its commit stays until then under a name that starts with `.nfs`, so its folder cannot be removed.

A rank sees how far another has written a file once that one has closed or synced it, or has made one of MPI's common sends or collective calls.

Writes of up to 64 KiB to a file that is open for both can be read back, up to 128 MiB, and as much again of those up to 8 KiB. One rank may write over all of a committed file, and so may all ranks after one `MPI_File_open`, whose writes are checked at the commit.

In a file that all ranks have open for both, a read may start in known bytes and cover some that another rank has written since the last meeting. If that rank has since
sent or received a message, made a collective or one-sided call, or closed or synced the file, the read gets the new bytes or is refused at once. With no such order, as when only a
file of the program's own tells the reader, it may get the old ones, as MPI allows. In each case the next meeting stops the job, unless the reader has made the same write.

For this, a rank that makes such a call between a write and the next meeting leaves a small hidden file. `MPI_MODE_WRONLY` spares that.

### Tried programs

`tests/system/test_exec.py` runs each on 4 ranks, kills or ends it, and restarts it on 3. Every file is the same as without Cairn, byte for byte. The programs are in `tests/system/unchanged`.

| Program | Writes | `cairn exec RUN` and |
|---|---|---|
| h5py 3.7 on HDF5 1.10, with OMPIO and ROMIO | One file: flat, chunked and compressed | `--match 'chk*' --end close --restart '{name}' -- python3 fields.py 2` |
| PnetCDF 1.12 | One file, with fill values | `--match 'chk*' --end close --restart '{name}' -- ./netcdf 2` |
| p4est 2.2 | One file, by stdio and MPI-IO | `--match 'chk*' --end close --restart '{name}' -- ./forest 2` |
| LAMMPS 2022 | A file for each rank | `--match 'chk.*.base' --match 'chk.*' --end 'chk.*.[0-9]*' --restart '-var from {number}' -- lmp -in in.melt -var last 60` |
| C++ streams | A folder; ranks append in turn | `--match 'chk*' --end rename --restart '{name}' -- ./folders 2` |
| Fortran records | A file for each rank, then one more | `--match 'chk*.info' --match 'chk*' --end 'chk*.info' --restart '{name}' -- ./units 2` |

These ran outside the tests. The first two were killed and restarted likewise, with and without a spool, and ended with the same cells as a run that was never stopped.

| Program | Writes | `cairn exec RUN` and |
|---|---|---|
| AMReX 27.01, `Advection_AmrLevel` on three levels | A folder, under a temporary name | `--match 'chk*' --end rename --restart 'amr.restart={name}' -- ./main3d.gnu.MPI.ex inputs amr.checkpoint_files_output=1` |
| Athena++, `blast` | One file, by MPI-IO | `--match '*.rst' --end close --restart '-r {name}' -- athena -i athinput` |
| ROMIO's tests, from MPICH 4.0.2 | Of 23, 15 pass, seven are refused, and one expects the default hints | `--match 'chk*' --end close -- ./coll_test -fname chk`, or with `--end 'chk*'` where one rank also writes alone |

All ran on one machine, with Open MPI 4.1 or MPICH 4.0 on ext4. With `tests/nfs/run.sh`, the first table's programs also ran with their ranks on two Linux NFS 4.2 clients, in one emulated
machine. Separate hosts, NFS 3, Lustre, GPFS and the relatives of MPICH have not been tried.
