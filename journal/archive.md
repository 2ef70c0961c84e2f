# How far to trust the archive

A persisted version may be evicted, and "no such log entry" decides where a recovery starts. So a false
"stored" or a false "absent" loses data, while a false "unavailable" only costs time.

The figures come from a throwaway driver over `archive::open`, talking to the object service on loopback
with its folder on tmpfs. The machine was a 32-core AMD EPYC VM, busy with other work.

## Checking uploads

The server must check each pack, and a node's goal is 0.5 core-seconds a GB. Four threads put 24 packs of
64 MiB, three times each way, alternately. CPU is the client's, with the kernel's loopback work included.

| Check | Core-s a GB | MB/s |
|---|---|---|
| Signed SHA-256 | 1.36 to 1.44 | 1,285 to 1,307 |
| CRC32C in a signed header | 0.68 to 0.79 | 2,638 to 2,782 |
| Content-MD5 | not built: `openssl speed` gave 673 MB/s a core, half of SHA-256's 1,357 | |

CRC32C is the cheapest, but a server may ignore the header and still answer 200. MinIO repeats a checksum
that it has checked, so the client demands that echo, and otherwise changes to SHA-256 for good. Both paths
stay.

I guessed that large copy buffers in libcurl would save CPU. They cost more: 0.72 to 0.73 core-seconds a GB
at 256 KiB, and 0.64 to 0.66 at 64 KiB, which is now used. That is still above the goal; it has not been
measured over a real network.

## Slow or stalled

The client sees progress only when the kernel takes bytes, and a socket can hold megabytes. Behind a shared
cap, a healthy upload would look stalled while they drain. `TCP_NOTSENT_LOWAT` bounds the unsent bytes to
128 KiB. With 256 KiB buffers it cost 0.72 to 0.73 core-seconds a GB, against 0.63 to 0.66 without it. It
stays, because an upload that is cut for slowness is sent again and slows the link further.

Renewing the time limit on any moved byte would let a server that takes each upload and then answers 503
hold the caller for ever. So a try lives while it moves, but another follows only if some try has lately got
further than all before it.

## Absence

- A reply to `HEAD` has no body, so a missing key, a missing bucket and a proxy's 404 look alike. A failed
  `HEAD` is followed by a one-byte `GET`, whose error has a code.
- Looking for `<Error>` in a 200 would misread an object that starts that way. An `ETag` marks a real object.
- An unmounted directory looks like an empty archive. Remembering the root's device number would not help a
  process that starts after the unmount. The log's first entry does, at the price of one more `open` for each
  write or miss. The check and the write use one open descriptor of the root, so no unmount falls between them.

## Sharing the object service's link

With 300 uploads at a cap of 100 MB/s, a probe read 4 KiB at a time.

| Queue | Probes | Median | Worst | Rate reached |
|---|---|---|---|---|
| One, in turns of 2 ms | 19 | 598 ms | 711 ms | 99.97 MB/s |
| Small and bulk lanes that alternate | 525 | 1.9 ms | 109 ms | 100.00 MB/s |

The first row is today's code with `small_transfer_bytes` set to 0. With two lanes, caps of 1, 100 and
500 MB/s were met within 0.4% over 4 to 12 s, with 1 to 300 clients. The service's memory peaked at 77 MiB.

## The rules in full, as of 0.5.0

| The server | Cairn |
|---|---|
| Acknowledges an upload | Believes it if the reply repeats the upload's CRC32C and a `HEAD` gives the right size |
| Does not repeat a CRC32C that follows the body as a trailer | Sends every object with a signed SHA-256 from then on. The drain then reads each pack from the buffer twice |
| Refuses an upload with such a trailer, or fails six in a row | The same, if it takes the signed one |
| Says 403, with a time that is far from the node's | Signs by the server's time from then on |
| Acknowledges a log entry | Reads it back. Every try also looks before it writes |
| Does not confirm a name in a batch of deletions | Deletes that object by a request of its own |
| Says 404 `NoSuchKey` | Reports the object absent. No other reply means that |
| Says 404 in another way, 408, 429 or 5xx; says 200 without an `ETag`; loses a reply; cuts a body short | Tries again, then reports "unavailable" |
| Names another region for the bucket | Uses that region from then on |
| Says `NoSuchBucket`, 403 or 501; redirects elsewhere; has an untrusted certificate | Reports "refused" at once, with the server's reason |
| Ignores `Range` | Takes the range out of the whole body |
| Sends a range with status 200 | Goes by its `Content-Range` |
| Pages a listing with no continuation token | Goes on from the last key |
| Omits objects from a listing | Asks for an object by name before it reports it absent |

An operation gives up after a time without progress, 20 s by default. A slow transfer that keeps moving is
never cut, and an upload gets up to 33 s more for the bytes that lie in the sockets' buffers.

AWS buckets are addressed as virtual hosts, unless their names have dots. Other endpoints get the bucket in the path.

On NFS, the server is asked again before an object is reported absent.
A node cannot end a call that hangs in the file system. A reader of the archive alone says "unavailable" at its timeout.

A node that fails in the archive asks three others to try. If one succeeds, the node leaves all fetches, drains and sweeps to the others until
its own archive answers again, and `cairn status` names it. The cluster is then not healthy, unless the cause is a `url` that
names another archive. This covers a missing mount, wrong keys, a cut link and an older copy.

When the archive fails a read, the nodes also ask each other for a staged copy. A try that gets no answer in 20 s is repeated with twice the time, up to the reader's timeout.
