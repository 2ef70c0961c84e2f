# Written files and the mount

An unchanged program writes any bytes of a file, from any rank, some of them twice. A version puts each key once. And analysis tools want
a path, not a key. So there is a stored form, [a log for each rank and pages of extents](../docs/formats/files.md#written-files), and `cairn mount` reads it.

## The form

**Kind 4 exists only in the encoded list.** Decoding turns it into a file with `written` set. So the code that asks whether an entry is a file did not change.
The kind is still needed: a release that skipped an unknown field would have given out pages as the file's bytes.

**Folding is eager.** A prototype folded a box's last plane only when the next write came, so every reader of the list had to flush it first. Now a write is merged into
the one before for as long as that works. A box is one extent even if it is written cell by cell.

**Finding the visible bytes.** The prototype laid every run into a map of intervals, which takes memory for each run: a page of 30 bytes can describe 2<sup>60</sup>. `Sweep` keeps
one cursor for each extent in two heaps, and steps over hidden runs by division. So a page from the store can cost no more memory than its own size implies.

**The check for clashes compares only what each rank leaves.** The prototype compared every pair of overlapping writes, so a rank that wrote X and then Y clashed with another that wrote Y, although every order ends in Y.
A test of 2,000 random cases against a map of bytes shows that kept writes are refused exactly when ranks differ. Bytes in the log cannot be read before the commit, so larger writes carry a sum of
their calls' digests, which survives folding. Equal bytes that two ranks write in calls of different sizes are still refused. A digest that could be cut anywhere would need the bytes kept.

**Logs are skipped, not listed.** A terabyte has a million. The first design also kept them out of `save --base`'s list of blocks to erase, where they would have stayed in every later version.

## The mount

| Choice | Why |
|---|---|
| libfuse's low-level interface | The high-level one names files by path. A lost ID that is written again has the same path and other bytes, and the kernel's cache would have mixed them. Nodes are now identified by the version's attempt |
| A program of its own | Linked into `cairn`, a missing libfuse would stop a node. A static copy would miss the distribution's updates |
| No link named `newest` | A plot file is many files, and a commit between two opens would mix versions |
| A tree's list in memory, other keys by look-up | A version of blocks may have a billion keys. 100,000 were listed in 0.8 s, and `ls -l` took 13 s |
| A signal ends only a call that has hung for 2 s | FUSE interrupts on any signal that has a handler, and few programs expect `EINTR` from `stat` |

A test expected two look-ups in one folder to wait side by side. Under libfuse 3.14 the second waits in the kernel, in `fuse_lock_inode`. So in an outage, one folder's calls fail in turn.

yt 4.4.2 gave the same slice and projection of a GDF file from a disk, a saved file and a written one. No mount by a user other than root was run, because the test machine's `/dev/fuse` is closed to them. That user gets a clear error.

## Speed

`bench/mount.py 256`, in MB/s for one thread, medians of three, on 32 cores with a load of 45 to 60. The archive is 100 ms away.

| File | Cluster: `get` | Fetching in the reader's call | With windows ahead | Archive alone: `get` | In the call | With windows |
|---|---|---|---|---|---|---|
| Saved | 1,650 | 570 | 1,120 | 177 | 20 | 187 |
| Written in blocks of 16 MiB | 1,430 | 670 | 1,150 | 93 | 20 | 274 |
| Written in rows of 1 KiB by 8 ranks | 1,130 | 590 | 1,120 | 90 | 154 | 236 |

The kernel asks for 128 KiB at a time. The reader's own cache widens a miss to at most 4 MiB of each log, but the program waits for it. So the mount has 16 threads fetch windows of 4 MiB. They belong to
the streak of reads and not to the cache, which would drop the unread ones first. One cell takes 1 to 2 ms, or one delay of the archive.

The guess that the store's 2 MiB of recent frames would serve Python was wrong: a row touches a frame of each rank. With a cache of half of the store's memory, the file of rows went from 3 to 213 MB/s in reads of
8 KiB, and from 30 to 690 in reads of 64 KiB. The other two forms stayed within the noise.

`get` of a written file still fetches 16 MiB and then passes it on, which costs half of its rate from a distant archive.

## The rules in full, as of 0.5.0

Writers order extents by *epoch*, then by rank, then as each rank made them. Epochs are not stored. Within one, ranks have no known order, so the rank that
puts a page first checks that all who leave a byte at one place leave the same. It compares the bytes of writes that were kept in memory. Other writes agree only if
they have the same shape and the same sum of their calls' digests.

## Figures that the guides had

A read fetches the 256 KiB frames that it touches. For a program that reads in order, the mount fetches ahead as much again as it has read, up to 64 MiB.
It holds up to 256 MiB of frames, 512 MiB read ahead and about 512 MiB of versions' lists, and about 1 KiB for each name that the kernel remembers.

`bench/mount.py 256` gave these for one thread, with five nodes on one busy host of 32 cores, and with `--archive` 100 ms away:

| File | In order | One cell | In order, from the archive | One cell, from the archive |
|---|---|---|---|---|
| Saved | 1,120 MB/s | 1.1 ms | 190 MB/s | 101 ms |
| Written in blocks of 16 MiB | 1,150 MB/s | 0.9 ms | 270 MB/s | 102 ms |
| Written in rows of 1 KiB by 8 ranks | 1,120 MB/s | 1.6 ms | 240 MB/s | 102 ms |
