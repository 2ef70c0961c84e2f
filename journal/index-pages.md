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
