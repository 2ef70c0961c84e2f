# Index pages

## The problem

A version can have a billion keys. They are merged during the commit, so that time is part of the stall, and a cell read from the
archive pays a request for each page on its path. The aims were several million entries a second on a core, and at most 4 pages a
lookup.

Figures are from `codec_bench index 5000000` on one core of a busy 32-core EPYC virtual machine. Its keys look like
`level3/box000001234/var5`, and its values are frame references of 8,000 writers.

## Layout

| Layout | Raw bytes a key | Compressed |
|---|---|---|
| Entry by entry, as in a sorted run | 40.5 | 5.1 |
| **Lengths, suffixes and values apart** | 40.6 | 3.6 |

Both are built: runs keep the first because they are streamed once, and pages use the second.

The first measurement said the opposite, 8.5 against 5.1. The layout was not at fault. The frame encoder took the values for rows of
numbers and predicted them, and its samples, which see only whole repeated words, promised too little from zstd to try it. Trying zstd first when
the bytes are very skewed fixed it. Pages should be stored with `Effort::best`.

## Lookup

A page stores no restart points. Parsing has to walk every entry anyway to check the order, at 31 to 51 million a second, and it keeps every
24th key whole for a binary search. A kept key must first be paid for by the bytes before it; otherwise a page of 8 KiB keys that
differ only at the end would swell many times in the cache.

Random lookups over 200 MB of parsed pages take 4 to 5 µs for 3 pages. That is far below one request to a node, so it was not tuned.

## Shape

Leaves close at 48 KiB and the pages above at 96 KiB. A test joins links to a million leaves, about 1.2 billion keys, and finds two
levels above them. These sizes were reasoned, not compared: a leaf is read for each cold key and should be small, while the few
pages above it are cached.

Each link carries its child's height, so ranges built on different nodes join without padding or rebuilding. Falling heights rule out
cycles, but not a page that is linked twice, which could make a scan take exponential time. So a reader also checks each child's first and last
key against its parent.

## Merge

A loser tree that keeps each input's current key in its nodes merges 15 to 28 million entries a second from 16 runs, and 3.0 to 6.2 million
from 8,000, depending on the machine's load. That met the aim, so no heap was built to compare.

## Figures that the manual had

A leaf is closed at 48 KiB and any other page at 96 KiB, before compression. With 40 bytes an entry, a leaf holds 1,200 keys and a
page above it about 2,000 links. A lookup then reads 2 pages for up to 2 million keys and 3 for a billion; joining ranges can add one.

From `codec_bench index 5000000`, on one core of a busy 32-core AMD EPYC virtual machine; the range of two runs, as of commit b9bd6e1.

| Operation | Million entries a second |
|---|---|
| Merge 16 runs | 15 to 28 |
| Merge 512 runs | 8.6 to 14 |
| Merge 8,000 runs | 3.9 to 6.2 |
| Build pages, without compressing them | 17 to 32 |
| Scan parsed pages | 34 to 64 |
| Look up random keys in parsed pages | 0.20 to 0.27 |

That index has 40.6 bytes a key, and 3.6 once compressed.

## Sorted runs

A list of entries in key order, as writers send them and nodes merge them. Keys may repeat. An empty run has no bytes. Any
other has the format version, 1, in one byte, and then for each entry:

| Field | Form |
|---|---|
| Shared length | Varint |
| Suffix | Varint length, bytes |
| Value | Varint length, bytes |
