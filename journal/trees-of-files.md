# Trees of files, by ranks that cannot talk

`mpirun cairn save` starts processes that know their rank and nothing else: the program links no MPI, and `srun`
gives no channel. Three things had to be settled without one. The options under the first two were reasoned, and only
the chosen ones built.

## Knowing that all ranks divided the same tree

Each rank scans the folder and takes its share by a fixed rule. If two scans differ, because a file came in between or
the folders are node-local, the shares miss files, and the commit would not notice.

| Option | Against it |
|---|---|
| Each rank stores a digest of its scan, and they are compared after the commit | For a moment, or for good after a kill, a bad version is the newest |
| Neighbours put a key for each bit of their digests, so that a difference is a duplicate key | Needs no new code in the store, but leaves hundreds of junk keys a rank and a message that explains nothing |
| Rank 0 scans and publishes the list in a helper run | A second commit in every stall, and node-local folders are silently left out |
| **The coordinator compares named values in the ranks' reports** | Chosen: `WriteOptions::agreed`, a few lines of soft state. The abort comes at `begin` |

The digest has inode numbers, since two hosts' files can have the same name, size and time. The price is that every
rank scans everything. It was not measured on a parallel file system.

A change after the scan is caught by a second look at each file once it is read, and at each folder at the end.

## Knowing that a restore is complete

Hard links and the modes of read-only folders come last, so someone must know that all ranks have finished.

| Option | Against it |
|---|---|
| Each rank exits after its share, and the last completes the tree | With node-local folders every rank exits 0, and no folder is whole |
| Each rank waits for all | Ranks that start minutes apart, or one after another, fail |
| **Each rank waits 2 s, and then takes the shares that nobody has** | Chosen. Exit code 0 always means a whole tree; a very late rank repeats the work |

Building the tree in a folder of its own inside the target gave the meeting place, the mark of an unfinished restore,
and safety from the target's links at once. In 90 trials of 8 ranks, six of them timed to arrive as the others were
finishing, every rank exited 0 and every tree was exact.

## Cutting large files

The first rule looked at one file at a time, and left it whole if it was within an eighth of the mean share, so that
a file for each rank would stay one block. A test with 33 equal files on 32 ranks gave one rank 2 GiB against a mean
of 1.03. The rule is now to deal whole files first, and to cut only if some rank would get over 1.25 of the mean.

## Finding changes

Sizes and times would spare the reading, but a restored tree has new inodes and change times, and modification times
alone can be kept by a program that rewrites a file. So `--base` reads everything and compares XXH3 digests.

## Speed

The first build saved 100,000 small files 3.9 and 4.0 times as fast as `cp -r` with `sync` (one round, a busy machine).
In a profile the packing thread had 29% of all CPU time, more than any other, and half of that was the codec's survey of
each 4 KiB frame: only the frames of one large block were shared among threads. Now any waiting frames are.

The same round restored one file of 512 MiB in 1.33 s against the library's 0.38 s, but eight files in 0.36 s against
0.54 s, so a lone file is now cut among four streams. In three later rounds `restore` had a median of 1.05 s against
3.02 s, with ranges that overlap.

On an idle machine at 059ac61, `save` was 5.6 times as fast as `cp -r` with `sync` for files of 4 KiB (0.86 s against 4.80),
but 4.3 times for skewed sizes (1.05 against 4.52). Two rounds each. The packing thread used 460 ms of CPU time there. It
still compressed every frame that small blocks share, and it sorted the keys by heap sort: they come in order but for the
list of files, which comes last and sorts first, and that defeats the choice of pivots. Commit e84bd4f gives those frames to
all threads, and sorts only the keys after the first that is out of order.

Taking turns on one such tree, with nine saves each, the median fell from 0.98 s (0.92 to 1.10) to 0.82 s (0.78 to 0.91).
`cp -r` with `sync` took 4.23 to 4.34 s, so 4.4 times became 5.3, and 4.7 for the slowest save.

The calling thread's 470 ms remain: 180 to scan and sort, 210 to copy into puts, and 60 for the list.

The benchmark itself had a trap. After many files are removed, ext4 without a journal passes over their inodes one by one
(`recently_deleted`), and a `cp -r` of 3,000 empty files took 0.67 s of system time. That would have flattered `save`, so
small trees now stay until the end.

## Whether a restore syncs

At first it did not, like `cp`. But a restore renames its files over the old ones and then removes its mark, so a power cut
could leave torn files in a folder that looks whole, and a later `save` would make them a version.

| Seconds, medians on an idle machine | No sync | A `sync` afterwards adds | **`syncfs` before the move and after it** |
|---|---|---|---|
| Eight files, 1 GiB | 0.33 | 0.22 | 0.54 |
| 100,000 files of 4 KiB | 0.85 | 0.90 | 1.81 |
| 100,000 of skewed sizes | 1.20 | 1.12 | 2.61 |

Syncing was chosen, though it turns 5.7 times the speed of `cp -r` with `sync` into 2.7; the first figure compared a
synced copy with one that was not. An `fsync` for each file would spare the wait for other programs' writes, at a flush of the
disk for each file, and was not built.

Large files are handed to the disk every 8 MiB as they are written. The guess was that this would hide the sync, but the total
is the same as with a sync afterwards. It was not measured on a slow disk or a slow network, where there is more to overlap.

## How far a restore is from the disk

`files_floor` creates the same files from memory, with no modes or times, and syncs. All figures here are from a shared machine, with the
contenders taking turns.

Of a restore of 100,000 files of 4 KiB, 0.19 s went to loading the list, 0.45 s to creating the files on 16 threads, and 0.8 s to the
first `syncfs`, in which the kernel writes the files out one by one. We had suspected the second `syncfs`, which takes 1 to 8 ms.

| The bare program | Seconds |
|---|---|
| One `syncfs` at the end | 1.18, 1.09 |
| Each file handed to the disk by its own thread (`sync_file_range`) | 1.58, 1.56 |
| The same, 48 files at a time | 1.57, 1.87 |
| **`syncfs` again and again on another thread, and once at the end** | 0.91, 0.85 |
| That, and a third of the files handed over by their threads | 1.69 |

The guess that 16 threads would write out faster than the kernel's one was wrong. A restore now syncs early whenever 4,096 more small
files are written. The kernel reports a failed write only once, so a failure of an early sync fails the restore.

The list now loads in 0.13 s: it is decoded while the blocks are listed, and matched with them in order instead of through a hash table. Threads
work far apart in the tree, since a sixth of the CPU time was spent waiting for a folder's lock. We left the calls for each file alone: creating ends half a second before the
writing out does.

| Seconds, three rounds at a load of 60 to 70 | Before | Now | The floor | `cp -r` and `sync` |
|---|---|---|---|---|
| 4 KiB each | 1.69, 1.31, 1.40 | 1.25, 1.20, 1.09 | 1.00, 1.06, 0.83 | 3.49, 3.89, 3.98 |
| Skewed sizes | 1.68, 2.10, 1.45 | 1.32, 1.43, 1.25 | 1.05, 1.16, 0.88 | 3.60, 3.44, 4.07 |

By the medians, `restore` went from 2.8 to 3.3 times the speed of `cp`, and from 2.1 to 2.7. The floor is 3.9 and 3.4 times, so no program that we know
reaches 5 on this file system.

Large files gained nothing. Medians of five rounds of 1 GiB, at a load of 18:

| Seconds | `restore` | Eight streams | Write-back every 2 MiB | Read into memory | The floor's best | `dd` with direct I/O |
|---|---|---|---|---|---|---|
| One file | 0.39 | 0.38 | 0.40 | 0.25 | 0.24 | 0.48 |
| Eight files | 0.29 | 0.28 | 0.29 | 0.22 | 0.19, in an earlier round | |

So just writing the bytes takes at best about as long as just reading them, and a restore that does both would have to hide one wholly behind
the other. The floor of large files is erratic, up to 3.2 s. Its profile then shows the clearing of fresh pages, which is slow in this virtual machine.

## Inherited lists, as of 0.5.0

A list with another version's ID was inherited by a version that `save` did not write. Its digests are then
ignored, and the blocks decide: one that the lists do not describe is a file, with the properties of any that it replaces, and a file without its blocks is gone.
So erasing a key also erases piece 0 of that path, and where a list has a link or folder there, rank R puts the empty block `.cairn/piece/NAME/erasedR`, which hides it, unless it is a folder with entries. A `save` replaces the lists, and has no such blocks. `cairn put` frees the other pieces at once, and else the next `save` does.

A rank that puts a listed file's path also puts the empty block `.cairn/piece/NAME/putT`, and erases any earlier one. T is the file's modification time, in nanoseconds since 1970.
Without that block, a file whose size differs from the list's has the time at which the version was opened.

## Rules that the user's manual leaves out

No one gains access by a restore. A file whose group has other rights than everyone gets that group back, or else
both keep only what they share. A file with an access list is saved with its group's own rights, and not the list's mask.

| A symbolic link that leads | `save` |
|---|---|
| To a file or folder outside DIR | Lists such links and exits 2, as the version would lack their data |
| Into DIR by way of DIR's own name, as an absolute one does | Makes it relative, so that it leads into the restored folder wherever that is |
| Anywhere else in DIR, to nothing, or to a device such as `/dev/null` | Keeps its text |

| Pattern | Leaves out |
|---|---|
| `secrets`, `*.log`, `**/secrets` | That name, at any depth |
| `secrets/` | The same, if it is a folder or a link |
| `./secrets`, `/secrets` | That name at the top of DIR |
| `out/*.tmp`, `out/**/tmp` | Those paths from the top |
| `state/secrets`, `/home/me/state/secrets` | That path, if `state` is DIR |

With one folder, each rank scans all of it and takes its share by the same rule. Files stay whole if they divide
evenly enough, and otherwise the large ones are cut into pieces. If two ranks find any difference in names, sizes,
times or inode numbers, the version is aborted. So it is if `--per host` is given and a host's ranks see different
folders. The scans grow with ranks times files, so for a tree of very many files launch one rank on each host.

- A new DIR gets the saved mode. One that exists keeps its own, and `restore` says if that lets in more users. Folders
  within it keep theirs too, less any right that the saved folder did not give to that group or to others. A block that was put
  takes the mode and group of the file that it replaces, in the base or else in DIR. One that replaced a saved file has the time of its put.
- A version written by `put` or the library restores too: keys are paths. If one is absolute, has `..`, or cannot
  be a file for another reason, nothing is written and the exit code is 2. So it is for a version with arrays,
  unless `--skip-arrays` asks for its files alone.
- It moves no file across a mount point or a project quota's boundary, or into a folder that it may not write to. If the version needs that, it exits 2 before
  it moves anything. Restore into another folder, and copy from there.
- It syncs the file system before the move and after it, so a power cut never leaves torn files in a DIR that looks
  complete. With thousands of small files it also syncs while it creates them. A sync waits for what other programs on the
  host have written there too. On FUSE, and before Linux 5.8, it syncs each file and folder too.

`put --base` can add, replace and erase files of a saved tree. Its links and folders
