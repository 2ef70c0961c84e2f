# Files that change, and folders that are not what they seem

Release 0.2.0 committed a file that was cut short during `put`, and two steps of a file that changed through `mmap` during
`save`. The options below were reasoned, and only the chosen ones were built.

## Seeing a write through a mapping

The kernel sets a file's times when a store faults. A page that is already dirty does not fault again, so no stamp shows it.

| Option | Against it |
|---|---|
| Sync each file first, which protects its pages again | The stall then includes the write-back, and it does nothing on tmpfs |
| Read everything twice | A checkpoint larger than memory comes from the file system twice |
| Look in `/proc/*/maps` only | Blind to other users and containers, and so it fails unsafely |
| Hold a read lease while reading | It blocks a program that opens the file |
| **Take a lease and drop it at once; read twice unless it was granted** | Chosen. Any refusal, whatever its cause, means a second reading |

The first guess was that a granted lease always suffices, since a new mapping's first store faults. On tmpfs a page that was read
first is already writable, so files there are always read twice. `test_a_mapping_that_comes_and_goes` shows it: 0.2.0 passes it on
ext4 and fails it on tmpfs.

Two readings by one rank do not cover several ranks, which may read their pieces at different times. So a rank that must read twice
[waits in between](bugs/unseen-mapping-on-a-network-folder.md) until all have read once.

Medians of five saves, the two builds taking turns, on a machine with a load of 70 to 90. The wall times are within the noise.

| | Before: wall, CPU (s) | After |
|---|---|---|
| 30,000 files of 4 KiB | 0.90, 0.81 | 0.76, 0.83 |
| One file of 256 MiB | 0.97, 0.54 | 0.94, 0.51 |
| The same, open for writing, and so read twice | 0.72, 0.50 | 0.91, 0.55 |

`bench/interfaces/files.py` gave 1.30 s (1.05 to 2.38) before and 1.43 s (1.21 to 2.15) after, for 512 MiB, with both running at once.

## Names that the version lacks

A torn `restart.200` cannot be told from a user's notes.

| Option | Against it |
|---|---|
| Delete them, as `rsync --delete` does | Deletes a user's files |
| Warn | A batch script goes on, and the program resumes from them |
| Move them aside by default | `restore RUN 7 ~` would rearrange a home folder |
| **Refuse, and move them on request** | Chosen. Scripts need one more flag |

A version remembers its `--exclude` patterns, so a log that the save left out does not stop the restore.

## Links and empty folders

Release 0.3.0 only reported a link that leads outside, as many cases link a mesh on purpose. That lost checkpoints: see
[all-or-nothing.md](all-or-nothing.md#links). An empty folder is
refused only where it would displace data: the first version of a run may well be empty.

## Files in pieces

Writing one index entry that spans several ranks' pieces would have changed the merge, and left stored versions unreadable by name.
So `Version` translates instead. It looks at the list of files only when the index lacks a key, or for a listing, so other reads cost no more.

## Holes

Ranks may see different holes, as block counts and unwritten extents settle. So the rank that reads a piece finds its holes and lists
them, and nothing is agreed. Shares are still dealt by the files' full sizes. A file of 8 GiB with two bytes of data is saved in 0.06 s and restored in 0.24 s.

## Rules that the user's manual leaves out

A second write within one tick of a file system's clock leaves a file's times as they were. So `save` and `put` start to read
only when that tick has passed: 10 ms after they looked at the times, or 1 s if those are whole seconds, as on Lustre, or 2 s if all are even.

A write through `mmap` need not change a file's times. So `save` and `put` read a file twice and compare, unless the kernel
vouches that no process has it open for writing. It vouches only for your own files on a local disk, and not on tmpfs, FUSE or a network file system.
Where ranks share a folder, the second reading starts when all have ended their first.
