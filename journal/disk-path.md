# The disk path

## The problem

A node must take 512 KiB records at the disk's full rate, acknowledge each only when it is durable, and
answer small reads meanwhile. The buffer is normally full, so most writes follow an eviction.

ext4 runs one extending direct write to a file at a time. fio (512 KiB, depth 8, 1 GiB, two runs each) wrote
1.28 and 1.30 GB/s when appending, and 1.78 and 2.17 GB/s after `fallocate`. But preallocation takes room
that a small buffer does not have.

All figures are from one 32-core VM with a virtio disk, on ext4 without a journal and with `discard`. Other
work kept the load at 25 to 100. Variants ran alternately, so compare only within a table. Figures are
medians, with the range of the rate. CPU time leaves out the kernel's own threads, and includes the reader:
one thread that read 64 KiB at a time, 1 ms apart.

## Threads or io_uring

Commit 9a2e717 has both (`disk_bench --path`). The bare paths write one file at a time with 8 MiB in flight
and a thread that syncs. They keep no index and check no checksum, so each is the best that its design could
do. The store is whole: four threads, each appending 2 MiB to a file of its own. 2 GiB, three runs.

| Path | GB/s | CPU s/GB | Read p99, ms |
|---|---|---|---|
| fio, io_uring, depth 16, preallocated, one final sync | 1.34 (1.33 to 1.36) | 0.24 | |
| Bare threads, appending to one file | 0.98 (0.86 to 1.00) | 0.79 | 0.7 |
| Bare io_uring, appending to one file | 1.11 (1.07 to 1.19) | 0.79 | 1.3 |
| Bare threads, preallocated | 1.68 (1.43 to 1.76) | 0.37 | 10.6 |
| Bare io_uring, preallocated | 1.61 (1.50 to 1.78) | 0.15 | 10.0 |
| Bare threads, recycled | 1.94 (1.60 to 2.04) | 0.28 | 8.0 |
| Bare io_uring, recycled | 1.93 (1.66 to 2.04) | 0.16 | 7.9 |
| **The store: threads, a file each** | 1.53 (1.53 to 1.59) | 0.45 | 8.8 |

**Threads.** io_uring was no faster. It saved 0.12 to 0.22 CPU seconds a GB, which at the [example site](../docs/admin/sizing.md)'s 6.9 GB/s would
be about one core a node. Sites disable it, so threads must exist anyway, and that core does not pay for a
second path. A file for each write in flight came within 10% of preallocation and holds no unused room. The
bare paths left in a454e78. No disk near 6.9 GB/s was available, and one could change this answer.

## Bytes in flight

A small read waits for the writes that the device already has. 1 GiB, three runs.

| Writes × size | GB/s | CPU s/GB | Read p50, ms | Read p99, ms |
|---|---|---|---|---|
| 8 × 2 MiB | 1.40 (1.10 to 1.67) | 0.43 | 4.8 | 15.4 |
| 4 × 2 MiB | 1.48 (1.44 to 1.73) | 0.42 | 3.6 | 7.2 |
| **4 × 1 MiB** | 1.43 (1.28 to 1.69) | 0.55 | 2.0 | 5.2 |
| 4 × 512 KiB | 1.44 (1.13 to 1.45) | 0.76 | 1.4 | 3.3 |
| 2 × 1 MiB | 1.24 (1.20 to 1.61) | 0.62 | 1.0 | 3.0 |
| 1 × 2 MiB | 1.23 (1.02 to 1.27) | 0.51 | 0.8 | 2.0 |

The stall matters most, so the store keeps four writes, and gives more only to [a fast disk](node-ingest.md). Below 1 MiB each, the CPU time climbs. One sync at a
time instead of four gave the same rate (1.57), but a put's p99 rose from 63 to 85 ms.

## Fresh or recycled files

The first design only unlinked. With the buffer full it wrote 1.19 GB/s, against 1.48 when empty. The guess
was that puts waited for the unlink, so the store evicted one file ahead. That was wrong: it gave 1.15 GB/s.
The bare paths pointed to the cost of freeing blocks and allocating them again. Commit 7385e3b removed
evicting ahead and added recycling. 2 GiB, `--file 32MiB`, four runs.

| Case | GB/s | CPU s/GB | Read p99, ms |
|---|---|---|---|
| fio | 1.48 (1.15 to 1.77) | 0.20 | |
| Empty buffer | 1.33 (1.16 to 1.70) | 0.55 | 6.2 |
| Full, unlinking (`--full --recycle 0`) | 1.10 (1.03 to 1.21) | 0.63 | 10.1 |
| **Full, recycling** (`--full`) | 1.49 (1.29 to 1.52) | 0.54 | 6.7 |

**Recycling**, for 35%. Some of that may be owed to `discard`. It costs three rules: the rename is durable
before the first write; a read checks afterwards that its file is still held; and room not yet overwritten is
given up on demand. Small buffers and small transactions still unlink, because recycling evicts earlier.

## Finding shards after a power cut

A chain of lengths breaks at the first hole, and a separate log costs a second write and sync for each put.
So the scan tries every page. Alone, that would believe a record inside a damaged shard, as when a user saves
a copy of a buffer. Masking each header by its file and place prevents it, and also makes a recycled file's old
records unreadable. Neither alternative was built.

## Other figures

One run each.

| Case | Result |
|---|---|
| A lone 4 KiB put (`--record 4KiB --bytes 4MiB --window 1`) | p50 0.52 ms, p99 0.83 ms |
| 4 KiB records, 4,096 in flight | 69,000 a second |
| 10,000 transactions of one shard, all scanned | start 1.6 s; `usage()` 3.3 ms |
| The index of 2.5 million shards in two transactions | 51 bytes a shard; its longest growth took 79 ms, under the store's lock |

## What the tests found

The power-cut test caught the files exceeding the capacity: a cut brought back deleted files, and the restart
then added tables to them. An overfull folder now gets none. Each of seven planted bugs fails a test: no sync,
no folder sync, no sync at start, no sync after a rename, no check of scanned bytes, no mask, and no check after
a read.

## The rules in full, as of 0.5.0

A node asks the file system what alignment direct I/O needs. If that is
more than a page, as with sectors of 16 KiB, the same files go through the page cache.

A file with a valid table is listed from the table alone. Any other is synced, then scanned: every page
that no whole record covers is tried as a header, and a record counts only if its bytes pass their
checksum. The file is then cut after its last whole record, or deleted if it has none. If a shard is in
two files, the higher serial wins. The folder is synced before anything is served.

A file in which a read fails is neither cut nor deleted. Its readable records are served, and it is scanned again, at least every
15 s, until all of it has been read or its version has left the buffer.

- Eviction takes a file at a time: staged copies first, then the evictable transaction of the lowest age.
  A staged copy never evicts its own transaction's copies. While one of a transaction's copies has been used
  in the last 30 s, they all go only after the evictable shards.
- In a buffer of 1 GiB or more, a transaction that has already written a file's worth recycles the files
  that it evicts: it renames one, syncs the folder, and overwrites it. The part not yet overwritten counts
  against the capacity but is not reported as used, and is cut off before any put is refused.
- The store leaves 1/16 of the file system free, up to 256 MiB, because the catalog may share it.

| Event | Result |
|---|---|
| A write or a sync finds the file system or the quota full | The records are written again after an eviction, or refused as "buffer full". The sync is not repeated. |
| A write or a sync fails otherwise | The disk has failed, and takes no put until the node restarts. Its other disks go on. Durable shards are still served. |
| A shard is put again | It is compared with the one that is held. Other bytes are refused, which aborts their version. |
| A shard cannot be read | It counts as missing, so repair rebuilds it. Its bytes stay until another copy is on that disk or its version leaves the buffer. Reads and the scrub try it again, and it is held once one succeeds. |
| A shard fails its checksum | It is forgotten, and its file loses its table so that a restart does not list it again. |
| `verify` finds a shard wrong, or a start finds it on two disks with different checksums | The same, and its first page is zeroed. Repair or `verify` writes the right one. |
| A file or the folder vanishes | Within a second its shards count as unreadable, and the disk has failed. They are served again if it returns. |

A shard that is unreadable, or may lie on a disk that has failed or could not be opened, is never reported as absent. A read that needs
it is "unavailable", and so is a `cairn recover` that would give its version up. `--disks-gone` gives it up all the same.

The scrub reads every shard at the configuration's `scrub_rate`, unevictable ones first. After each cycle it rests for
as long as the cycle took, from 2 s to 10 minutes. It goes at a sixteenth of its rate while a checkpoint or
restart uses the disk.

Up to 4 MiB of writes are at the device at once. For 5 s after a small read, that allowance halves, down to one
shard, whenever a write takes over 2 ms and three times its time on the idle device.

`disk_bench FOLDER` writes 2 GiB through the store while it reads 64 KiB every millisecond. It prints the
rate, the CPU time, the latencies and the time to start again. `--full` starts from a buffer that is full
of evictable shards.
