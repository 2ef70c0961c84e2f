# Reading an archive with no cluster

Data must outlive the installation, and a second reader would drift from the first. Figures are from
`bench/archive_alone.py` on a busy 32-core VM: a whole `cairn get`, the median of 5, with the object service on
loopback at 20 ms a request.

## Where to branch

A second implementation of `Run` and `Version` would have needed bases, prunes, arrays and history again. Instead a
session may have no nodes. Two functions branch: `Session::ask` and `SegmentReader::start`. Questions go to the
coordinator's own `answer`, over a ledger that `found` fills from the log as it does in a recovery. Bases, arrays, history
and saved trees were written at the same time and took no code for the archive. The loop that feeds the log to `found`
had been written twice, in the node and the simulator, and is now `Remains::take`.

Queries are allowed by a list, so a new one is refused until someone has thought about it. `outcome` is left off although
it only reads: the archive cannot tell "never admitted" from "committed, not yet persisted".

`restart` for several ranks is refused. A live cluster may persist a version between two ranks' calls, and they would
restart from different ones with no error.

## A long log

A version that is persisted alone is one entry, so 10,000 versions are 10,000 objects.

| To read one block of the newest version | A directory | S3 |
|---|---|---|
| 10 versions | 0.020 s | 0.19 s |
| 10,000, fetching 64 entries at a time | 1.14 s (1.08 to 1.58) | 6.8 s (6.4 to 7.9) |
| 10,000, with volumes of 128 entries | 0.13 s (0.12 to 0.15) | 0.37 s (0.34 to 0.39) |

Both paths stay, since the second falls back on the first. Two other designs were considered and not built:

- **Reading backward from the end** finds the newest quickly. But any later entry may mark or prune an old version, so
  opening one by ID still reads nearly everything.
- **A snapshot of the folded state** would be smaller after many prunes. But it is a new format that must be right for
  ever, and a wrong one gives wrong answers. A volume holds the entries' own bytes, checksums and positions, so a
  missing or bad one costs only time. It is under `log/`, so that whoever deletes a log deletes its volumes.

Opening is not flat: 10,000 versions cost 0.1 to 0.2 s more than 10, and all records are held in memory. `cairn recover`
uses the same scan.

After that, each question costs one request, for the next entry. "Newest" also rules out a gap, as an entry that had gone
missing would otherwise give an older version silently.

## Bulk reads

The reader joins adjacent frames into one request, up to a segment of 8 MiB, so its window of 21 MiB held only three. I
expected requests of 1 MiB to be much faster. Alternately, 5 times, 1 GiB, with the machine at three times its cores in load:

| Longest request | A directory | S3 |
|---|---|---|
| A segment | 0.41 s (0.36 to 0.50) | 1.81 s (1.79 to 1.95) |
| 1 MiB | 0.58 s (0.45 to 0.70) | 1.74 s (1.56 to 1.76) |

The guess was wrong here: with only latency to hide, the bytes in flight matter and not their number of requests, and from the
page cache small requests lose. 1 MiB stays, for servers that limit each connection's rate. The object service cannot
imitate that, so that gain is unmeasured.

## Timeouts behind another's fetch

A node fetches a range once for all who want it, with the first caller's patience. So `get --timeout 2s` behind a patient
reader was still waiting after 15 s when the archive was paused. A plain deadline at the client would have failed reads
that are queued for a slow but working archive, which must succeed. So the node times each waiter against the last moment at
which the archive sent it anything. Replies under 4 KiB count only when they end a fetch, or a stream of 503s would look like
progress. `verify` and `stage` now send their patience too. `tests/system/test_timeouts.py` fails without the change.

## Figures that the manual had

| A whole `cairn get`, median of 5 (range) | A directory | S3 with 20 ms a request |
|---|---|---|
| One small block of the newest of 10 versions | 0.020 s (0.018 to 0.024) | 0.19 s (0.19 to 0.20) |
| The same of 10,000 | 0.13 s (0.12 to 0.15) | 0.37 s (0.34 to 0.39) |
| 1 GiB of random bytes | 0.47 s (0.46 to 0.51) | 1.43 s (1.36 to 1.55) |
| The same, evicted, through a cluster of 16 nodes | | 2.06 s (1.99 to 2.14) |

These are from `bench/archive_alone.py` on a 32-core VM that was busy with other work, as of commit f8821a2. S3 is the object service on
loopback, without TLS, and the files were in the page cache. A reader keeps a third of its memory, up to 32 MiB, in flight
as requests of about 1 MiB. It holds the records of all the archive's runs in memory.
