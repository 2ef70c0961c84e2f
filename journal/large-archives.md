# What a version of 40 TB costs its archive

## The problem

A tester (a model) counted 0.4.0's requests for 8,000 packs on 4 nodes, and extrapolated to 1.2 million on 64. On S3 a version took 3.9 million requests, and a
cold restart 5.4 million more. On a file system the drain made 24 million calls, and a prune opened up to 155 million packs, since each node looked at all
of the kept version. One node opened every pack before an eviction, while writers waited. Nothing here has run at that size, or on AWS, Lustre or GPFS.

## Each change by itself

| Change | Before | After | How it is known |
|---|---|---|---|
| Packs grow with the version | 1.2 million | 88,000 | The writer's rule, run for one rank (`PackSizes`) |
| Spans | 5.4 million `GET`s | 450,000 | One node's queue with 125 readers made 331 requests for 4,000 segments (`SpanQueues`). One real reader took 351 for 551 |
| One look for a sweep | 15 or 16 looks at each kept pack | 3, with the prune's check and the samples | 8 nodes on a directory |
| A look is shared, and room is made ahead | Writers waited 40 s, then 25 | 0 s | 4 nodes and 4,000 packs, each of whose opens was delayed to stand for 300 |
| The prune's check is a look | A `HEAD` for each pack | Listings | By reading |
| Fewer calls for a pack | 11,202 for a drain, 2,017 for `evict` | 9,961 and 1,415 | 300 packs, under strace |
| Spacing after a 503 | 1,448 of 2,450 requests refused | 60 of 1,058 | 30 checks of 33 packs, at 200 reads a second |

## How large

| Option | Why not |
|---|---|
| 512 MiB for all | One rank's 5 GB would be 10 uploads for 64 nodes, of 6 s each at 90 MB/s a stream |
| Packs double as a writer goes on | It cannot tell one writer from 8,000. Either the one has too few packs, or the many have several small ones each |
| Up to 1 GiB | 48,000 packs, but a node that dies or is slow loses up to 64 uploads, which is twice the work to repeat |
| Several writers' packs in one object | A segment's ID would no longer be its place |
| **Own bytes times the ranks, over 128 packs a node** | Chosen |

An upload's memory does not depend on its size. These costs were accepted, and none was measured:

- If one rank of thousands writes everything, it overrates the version, and the drain can take 6 s for its last pack.
- A failed upload, or the mending of one pack, sends up to 512 MiB again.
- An heir that borrows one block keeps up to 512 MiB alive. In a version of that size that is still under a 128th of one node's share.
- When a node dies, uploads wait for the memory to rebuild whole segments until others end. That wait is now long enough for AWS to close some, which start again.

## A cold restart

Larger packs save no `GET`, since each segment had its own owner. One owner for each 128 MiB of every pack would put a small version on few nodes, and move the owners of
old staged copies. So a bit in the pack's number says that it has spans. A request for a whole span in one buffer would leave memory for one stream,
so the segments are handed on as they come. A node joins only segments that wait anyway, and at most a 32nd of its queue, so that one reader keeps many streams.
By the spread of a hash, the fullest of 64 nodes gets about 3.5% more than the mean at 40 TB, against 0.8% before.

## Looks

**The look before the log's entry stays on one node.** It is there to catch a node that has drained into another copy of the archive, and that node would vouch for its own
share. No writer waits for it, and it is 3 s at 30,000 opens a second. Each part of a shared look demands the log's end for the same reason.

**16 nodes, not all.** Stretches of the table do not follow the 64 folders, so each part lists all of them. Parts by folder would each read the whole table instead.

**Parts grow stale.** One that ended before an outage must not add up with one that ends after it. My first rule repeated only the stale parts. With an archive that needs over 5 s
for an answer, two parts would then have made each other stale for ever. All are repeated.

**A size is still asked for by opening the pack.** `stat` is one call for three, but passes a pack that cannot be read, and NFS may answer it from its cache.

**A sweep's look counts for a minute,** where a node's own counted for 20 times as long as it took. That rule would have made six looks for the 35 s of deleting.

## Pace

A fixed share of 3,500 requests a second for each node would have slowed every server that has no such limit, and the one node that writes the log. The drain now makes
100 writes a second, so only deleting gets a fixed pace. All else follows the server's refusals. A gap that halves with time, and not with answers, was dropped on paper: one random
503 in a hundred would have held a node to 100 requests a second.

## Drains that died with the buffer

A marker in the archive before each drain would name the run, but costs every version a round trip, and proves no loss. The log does: a catalog logs each of its
versions, so if the log has no gap and its head vouches for its end, a folder of the last catalog's that it does not name was never persisted. The recovery records those.

## What a tester (a model) found

| Fault | Now |
|---|---|
| A sweep's sample found a kept pack lacking. The task was tried again with another sample, which passed, and the deleting went on | While a task has failed, each looks for every pack |
| One pack that always takes over 5 s made the other parts stale in every round, so its version was never evicted | In a repeated look, parts may lie 30 s apart |
| A segment that two readers describe differently could wait in a span's queue for ever | Whatever ends a run is queued |

All three were shown on the state machines. These held on real processes:

- A long pack of 370 MiB was mended, and read with 30% of the bodies cut short and with two nodes killed. One flipped bit in it was "damaged".
- No pack was taken for a lost drain's, through two recoveries and their prunes, when the log lacked its last entry, that and the record's copy, those and the heads, or an entry in the middle and its copy.
- `persist` of 1,100 packs succeeded with one node on another archive, or on an older copy.
- The archive's unit tests pass on MinIO, and the samples of 0.1.0 to 0.4.0 open whole.

**The two longer windows stay,** by reading. An eviction's life by size is ten looks at 100,000 packs a second, which is less than one node's slower look earned before. A sweep's minute
guards only packs of versions that are already pruned, after a whole check.

**"Full of its own shards"** in the test of slow looks did not come again. With one of its four nodes paused as the writer starts, the stripes are narrow and the version no longer
fits, though the message is another. That known issue is the likely cause.

## A span fetched twice

Under ThreadSanitizer and load, a read of 419 MB fetched 569 MB. I first blamed a false verdict of slowness, but the logs had none. A reader suspects a node after half a second of
silence, and for 2 s it took another for the owner. That one staged the same span. Six reads, with one of four nodes paused for 0.62 s in every 2.8 s:

| | MB fetched | `GET`s |
|---|---|---|
| Before | 419, 419, 427, 441, 511 and 521 | 305 to 512 |
| Now | 419 each time | 273 to 304 |

Staging now moves only by the map, or when a connection breaks. A read that silence has failed still gets a stand-in, but only until the owner is heard, so a longer pause can cost
some segments twice. A longer wait for owners was dropped on paper: reads with a short timeout would have had no stand-in.

The same runs showed that a span of narrow stripes has more than the 128 segments that a reader hinted ahead. A slow reader hinted the rest one by one, and made up to 498 `GET`s.
It now hints a span to its end.

## The counts, as of 0.5.0

Packs have 32 MiB until a version has about 128 for each node, and then grow with it, up to 512 MiB. A rank judges that by its own bytes times the ranks.
A failed upload starts again from the pack's first byte.

This is the life of a version of 40 TB from 8,000 ranks on 64 nodes: 88,000 packs. It is extrapolated from the counts in
`tests/system/test_archive_costs.py`, `PackSizes` and `SpanQueues`. The calls are all but `read` and `write`.

| Work | S3 | Requests | A directory | Calls |
|---|---|---|---|---|
| The drain | A `PUT` and a `HEAD` for each pack | 176,000 | 18 for each pack | 1.7 million |
| Four looks: before the log's entry, the eviction, the prune and the deleting | A listing of its folders by each node that looks | 6,000 | 3 for each pack | 1.05 million |
| Deleting | A `POST` for up to 250 packs | 6,000 | Up to 6 for each pack | 0.5 million |
| The cluster's samples, over 15 minutes | 100 a second | 90,000 | 3 for each | 0.3 million |
| A restart from the archive | A `GET` for up to 128 MiB | 450,000 | 3 for each | 1.35 million |
| In all | | 730,000 | | 4.9 million |

| Other work | Requests |
|---|---|
| A drain after a failure or a failover | A `HEAD` first spares the upload if the pack is there, with its CRC32C or the metadata `signed` |
| A version that borrows a pack | A `HEAD` |
| A restart from packs of under 256 MiB, or by few readers | A `GET` for each segment, or with no cluster for each MiB |
| A look at up to 256 packs | A `HEAD` for each |
| An entry of the log | Eight, and two for each version that it persists, in six round trips |

AWS allows a partition 3,500 writes and 5,500 reads a second. The whole cluster deletes at most 3,000 packs a second. After a 503 or 429, each node spaces out
its reads or its writes until few are refused, down to 20 a second.
