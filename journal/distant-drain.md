# The drain to a distant archive

The goal is 90% of an archive that gives a node up to 1.4 GB/s, with 100 ms for a request and 90 MB/s for a stream.

## The first bottleneck: whole packs in memory

An upload held its 32 MiB pack from the first shard until the confirming `HEAD`, because the CRC32C went in a header. The default
memory had room for two, so a node drained 80 MB/s.

| Design | Memory for 1.4 GB/s, by arithmetic | Cost |
|---|---|---|
| More whole packs | Over 800 MB | Only larger constants |
| Packs of one segment | 400 MB | Four times the requests, over S3's limit for a prefix |
| Free each segment once it is sent | 400 MB | The whole pack is still gathered first |
| Stream, after a pass for the CRC | 140 MB | Every byte is gathered twice |
| **Stream, with the CRC in a trailer** | 140 MB | Not every server takes trailers |

Only the last two were built, and the fourth serves where a node's probe finds no trailers. A server that does not know the encoding
might store the framing, and a late duplicate would then spoil a persisted pack. So trailers are used only after the server has repeated
the CRC of one. A check after the upload, with no checksum in it, has the same flaw.

An upload keeps its part of the window from its first segment to its last. Taking turns for each segment would leave open requests idle
for as long as all the others take. The mutex around gathering is gone; the link's scheduler still puts checkpoints first.

The look before an upload was a `HEAD` and a `GET`, since only the `GET` proves absence. The drain needs no such proof.

## Figures

`bench/distant_archive.py`: 3 GB of random bytes, TLS between nodes, plain HTTP to the object service, everything in memory, on 32 cores
with a load of 34 to 48 from other work. "Whole" runs from the commit to "persisted". "Middle" leaves out the first and last tenth of the
bytes; it comes from a few samples, and is rough.

| Nodes, archive | 0.2.0: whole | Middle | Streamed: whole | Middle |
|---|---|---|---|---|
| 4, 700 MB/s each; three runs in turn | 11% | 12 to 13% | 41 to 47% | 84 to 102% |
| 4, 1.4 GB/s each; two runs | | | 20 to 21% | 40 to 45% |
| 16, 175 MB/s each; one run | 31% | 47% | 42% | 80% |
| 16 with 32 MiB of memory, 100 MB/s in all, 1 GB; one run, the streamed at a load of 77 | 91% | 100% | 90% | 100% |

A node's peak memory in the first row fell from 131 to 78 MiB. At loads of 150 to 240, that row's whole share was 21 to 30%, and one
run with a quarter of the rate got 34%.
With all times ten times as long (1 s, 9 MB/s, 140 MB/s a node), the middle share was 100%. So there are enough streams for 1.4 GB/s
when segments are small, and the second row is limited by something else, probably the shared cores. It was not profiled.

The whole share is low because this version needs only 1.1 s of the archive, beside about 1 s of round trips in a row: the look, the
`PUT`, its `HEAD`, and the log's entry.

## A wrong guess

The link's window for background work grows only with writers' round trips, so on an idle link it may allow one shard at a time. We let it
grow to what the drain had pulled in the last 8 ms. The middle shares in the first row became 39, 87 and 75%, against 96, 102 and 84%.
It was not committed. Loopback has no distance, so try it again on real links.

## Open

- With 14 data shards a segment has up to 8 MiB, and the default window holds 12. By arithmetic that gives 800 MB/s; 1.4 GB/s needs a
  `node_memory` of 1 GiB.
- Beside checkpoints the drain still gets a sixteenth of the link. If that is under 5 MB/s, an open upload may wait 20 s for its next
  segment, after which AWS hangs up and the pack is sent again. A link that is always so slow could fail every try. This was not staged.
- The first `HEAD` could go if a task said whether it is a first try.
- A directory archive still renames each pack across folders, and syncs three of them.
