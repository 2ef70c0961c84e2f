# Two million small blocks

**Problem.** 128 MB in blocks of 64 bytes stalled four ranks for 7 times as long as in large ones. The goal is 3.

**The roofline.** Large blocks take 62 ms, so 124 ms are left. One rank is empty, and the heaviest has about 750,000 keys, which leaves 165 ns for each.
A key passes three stages in a row: the put beside the packer, its entry's encoding, and the index. Each must copy about 50 bytes.

## Where the time went

`perf` showed no one function, but the cost of treating each block as a large one. A block was a `Piece` of over 200 bytes, with a key and a shape on the heap and a share of a buffer.
It was made on one thread and freed on another, and its bytes were copied twice. Its entry then took 45 bytes in the list of keys, of which one or two differed from the entry before.

| Change | Removes, by the profile of the ranks before it |
|---|---|
| A put writes straight into the shared frame, and a frame's blocks travel as one piece | The allocator, 12% of the samples, and the pieces' moves and second copy, about 10% |
| A block that shares a frame takes 24 bytes in the rank's list, not 56, and the keys' order is noted as they come | Page faults, and a pass of 2.5% |
| A put copies no layout and takes no lock | About 4% |
| A list of keys holds only how a value differs from the last, and gets no search for a grid | Most of zstd's 8%, and 2% for the search. A home sends a third of the bytes |
| Entries, lists and pages are written through plain pointers | The calls of `memmove` for a few bytes |

They were timed only together, three times in turn on an idle machine with 16 nodes in memory (`bench/commits.sh` has the same jobs).

| ms | Stall | The commit in it | The ranks' CPU | Large blocks | Ratio |
|---|---|---|---|---|---|
| 0c190bc | 468, 447, 453 | 95, 109, 93 | 1,760 to 1,800 | 68, 64, 63 | 6.9, 7.0, 7.2 |
| These changes | 220, 211, 195 | 70, 63, 68 | 760 to 770 | 62, 62, 58 | **3.5, 3.4, 3.3** |

## What failed

- **A stream's last bytes were taken for a small block,** since a piece that is all that is left also says `whole`. A block of 4 GiB and 3 bytes lost those three. Three tests caught it before it was merged.
- **A log's marks lost their place out of turn.** The test for small blocks in the packer had also served them, so files of `cairn exec` compressed at least 9% worse. A test caught that too.

## What stands in the way

The index takes 50 ms of the commit. Three homes unpack, merge and pack every entry for 64 ranges, on four threads each, which is probably its limit. Sending a lone list's chunks as they are would take them out of it.
Encoding takes about a third of a rank's CPU time, and starts only after the last put. It cannot start sooner without sorted runs that the home merges, since an entry names its segment's final place.

## What a tester (a model) tried

It found no fault in the shared frames, the nodes' lookups, the exchange of rows or Python's plain arrays.

| Trial | Count |
|---|---|
| Random blocks from empty to just over 4 KiB, with some large ones: copied, borrowed, streamed and strided, between small boxes, with keys of up to 900 bytes in four orders. One or three ranks, bases, erasures, `reuse`, background commits and 8 MiB of memory. All were read back, and in strides after a restart, some evicted | 357 versions, 1.5 million blocks |
| Odd places for a read, keys put twice and a stream that fails, beside 0c190bc0 | 130 calls, with the same outcomes and messages |
| Restarts of 40 to 3,000 of 300,000 keys on a base, with absent and erased keys: healthy, beside a paused node, with two and three dead, and evicted | 6 restarts |
| Random views of two files under `cairn exec`, with idle ranks, split calls and overwrites, given back unsaved and compared with a plain run, under OMPIO and ROMIO | 32 programs |

In three of those programs plain OMPIO differed from plain ROMIO, and `cairn exec` agreed with ROMIO. A file that was opened and never written is not given back, as in 0c190bc0.
Not tried: device memory, a call of over 128 MiB through a view, C and Fortran, and faults during the catalog's new way to write, which was only read.
