# Exit code 0 from `put`, `save` and `restore`

Release 0.3.0 met several doubts with a warning and exit code 0. A batch script reads no warning, so a torn or partial version
became the restart point. The rule now is that a command which cannot do all of its work fails before it commits or moves
anything, and names the flag by which the user can say that less is meant. The tests are in `test_all_or_nothing.py` and
`test_changing_files.py`. Options without a figure were reasoned, and not built.

## Time stamps of whole seconds

The wrong guess in [changing-files.md](changing-files.md) was that a granted lease makes any later write change the stamp. A write in
the same tick as the last one does not. With the nanoseconds zeroed, 0.3.0 committed a file that was rewritten while it was read.

| Option | Against it |
|---|---|
| Read twice where stamps are coarse | Rank 0 can read its piece twice before the write, and rank 1 twice after it. Both pass, and the file is torn |
| Read twice, or wait, only if the stamp is recent, as git does | It compares our clock with that of the host that set the stamp. If that one is behind, it fails unsafely |
| Create a file, to learn the file system's time | The folder may be read-only, and it would change the folder |
| **Let one whole tick pass between taking the stamps and reading** | Chosen. It needs no common clock, and holds across ranks. It costs a stall |

The tick is inferred from the stamps: the largest fraction of a second that divides a change time, plus 10 ms for the kernel's own tick. If
all are even seconds it may be FAT, and the tick is 2 s. The wait overlaps the opening of the version.

Medians on four local nodes, the builds taking turns, on 32 cores with a load of 22:

| | 0.3.0, s | Now, s |
|---|---|---|
| `put` of 4 KiB, 21 runs | 0.081 | 0.078 |
| `save` of 30,000 files of 4 KiB, 5 runs | 0.617 | 0.621 |
| `put` of 128 MiB with a stamp of an even second, 4 runs | 0.44 | 2.43 |

So a command on Lustre stalls for 1 s or 2 s more, even for old files. Hosts whose clocks differ by more than a tick, and which write one
file in turn, could still give it the same stamp twice. No stamp can show that.

## Folders are compared by their names

A folder's times stood for its names. They miss a change within the tick, and they also change with excluded names, which aborted
saves for nothing. Now each folder is listed again at the end, and each link is read again. A file that was replaced after its reading has the
same name, so where a folder's times have changed, all in it are examined again. The second line of the table includes this.

## Pipes

A pipe's reader cannot learn how its writer ended. Looking for the writer in `/proc` finds no exit status, and no other user's process. So anything but a
regular file needs `--allow-pipe`. That includes `-` when it is `/dev/null`, which is what `mpirun` gives to all ranks but the first.

## Nothing to put

A rank with nothing is usual, and only the coordinator sees that all had nothing. So it aborts such a
version, unless `WriteOptions::allow_empty` is set. It also covers a command that prints nothing, and a base whose every block is erased. At first only `put`
asked for that, as a program may commit a version for its attributes alone. But such a version displaces the restart point just the same, so the rule now holds in every language. A run's first version may be empty, as it displaces nothing.

## Links

| Option for a link to data outside | Against it |
|---|---|
| Follow it | A link to a home folder or a table of 1 TB is copied into each version. A restore would have to write outside DIR, or replace the link |
| One flag for all links | The script that links its mesh on purpose would lose a linked checkpoint too |
| **Refuse, unless `--keep-link PATTERN` names it** | Chosen |

A link to nothing or to a device has no data to lose. An absolute link into the folder was the same fault in another form: after a restore
into a new folder, as the Slurm example makes, `latest` led to the old one. It is saved as a relative link. Refusing it would have stopped jobs for no gain.

## Erasing what is not there

`erase` of a mistyped key left the base's old block in the new version, in every language, and so did `erase_box` and `erase_array`. Checking in the merge
of the index would cost no reads, but it could only abort the version, and "erase it if it is there" would need a new call in four
languages. So the writer looks the name up in the base and throws `NotFound`, which leaves the version open. That costs one query at a rank's first erasure,
and the pages that hold the names.

## Mount points

A staging folder on each file system would let the restore succeed. But hard links could span them, and a crash would leave a marker in each. So it
is refused before any move. A comparison of devices misses bind mounts, and `STATX_ATTR_MOUNT_ROOT` misses subvolumes, so both are used. What neither shows,
such as a project quota's boundary or a bind mount on a kernel before 5.8, still fails midway, with exit code 1 and DIR marked incomplete.

## Messages that remain

| Message, with exit code 0 | Why it stays |
|---|---|
| `save`: the base is unfit, or the folder has no data and displaces none | All of the folder is saved |
| `restore`: links lead outside, or extra names were moved | A flag asked for it, or an earlier release saved the links. All of the version is restored |
| `restore`: DIR lets in more users than the saved folder | DIR is the user's own choice. Closing it could close a shared folder, and refusing would stop `mkdir out` before any restore of a private tree |
| `read` as text: no box covers some cells | Every line has its coordinates, and all cells that exist are printed. Without coordinates it fails |
| `up`: nodes are not added while others need recovery | `up` must return there, so that `recover` can run |
| `mark`, `retain`, `recover`, `credential revoke`, `watch`, and an unfit version that is named by its ID | Each reports a consequence of work that is done |
