# Servers, disks and roll-backs that the design did not expect

Seven cases from the field, each reproduced on 0.2.0 first.

## An S3 server that ignores `If-None-Match`

The log needs one winner for each position. On such a server two clusters both won, and a version that was reported persisted was overwritten.

| Option | Verdict |
|---|---|
| Elect a winner with plain reads and writes | It needs either a known set of writers or listings that omit nothing, and the archive promises neither. It would also be a second protocol that few sites run |
| Check at `init` and at a node's start, and exit | A node could not start, or serve the only copy of a version, while the archive is down |
| **Check inside `create`, once for each process** | Chosen. Every path to the log passes there, so none can forget it. A node also runs the check at its start, only so that status can tell |

The check uses an object of its own, and believes the bytes, not the status: a server that loses writes also answers 200 to a
second create, but is only unavailable. It costs six requests.

We expected the fix for ranges to make `rclone serve s3` work. The real one (1.73.3) also ignores `If-None-Match`, so it is refused.
The fix still matters: it reads, with `--archive`, a version that 0.2.0 had stored there and could not read.

## Glacier

A better message would have left a prune that frees nothing until the user pays to restore what is to be deleted. A version's own
packs are found by listing its folder, so the sweep does that when its index is refused. It still needs the indexes of kept versions in
the same lineage. Our first draft also took this path in the sweep's last stage, which is not told what is kept, and would have deleted
packs that an heir needs. A test now covers that.

## A flipped bit

The format's byte lay outside the checksum. Ignoring every file with an unknown format would let an old release delete a new one's
notes of commits. Starting the checksum from the format minus one tells the two apart, and leaves today's files unchanged.

## Sectors of 16 KiB

Padding records to the sector would change the files and each version's footprint, which writers compute without knowing the disks.
Aligning inside the file handle needs a copy and a read before each write, which is what the page cache does. So such a disk uses the
page cache, a path that file systems without direct I/O already took. On a loop device with XFS, five nodes read what 0.2.0 had written
elsewhere, and committed 200 MiB in 0.43 s (one run). We have no such hardware, and have not compared the two paths on any.

## A node that is out of space

Counting it as a failed disk takes one line, but a failed node runs no tasks. A quota that all nodes share would then stop the drain that
alone can lift it. So the node stays up, and the map only marks it as avoided, and only while the others can still form a stripe.
Nothing is then written there, and a quota does not show in `statvfs`, so the node tries a probe file each second.

## Every disk is put back

No node can notice, so the client must.

| Option | Verdict |
|---|---|
| The client compares terms | They are used again after a roll-back |
| The client remembers each run's newest ID | It misses a lost mark, and is blind once others have written higher IDs. Every query needs its own rule |
| The catalog stores a counter for each term | Exact for all records, but it adds a key to every write |
| **The identity of the last commit, and the number of marks and prunes** | Chosen. Both follow from the records, so nothing is stored, and one check covers every query. Later marks can hide a lost one, but nothing hides a lost commit |

The coordinator does the check, because its answers wait for the term's confirmation: a deposed one cannot raise a false alarm. Verdicts
do not wait for that, so writers are not refused. They only collect marks, one for each coordinator, for their next question.

## A full file system, as of 0.5.0

A node's file system may refuse shards before the node has its `capacity`, because of a quota or another program's files. `cairn status`
then names the node and the folder, and is not healthy. The node serves what it has, and writers go around it with narrower
stripes. If fewer than three nodes, hosts or racks would be left, they wait for the drain instead. The node tries a small write each second, and
is used again when that succeeds. It also evicts persisted shards to keep up to 8 MiB of the file system free, since the catalog may share it.
That takes a coordinator. So each node holds up to 8 MiB in the file `reserve` in its folder, gives that up when the file system is full and no coordinator
answers, and takes it again when there is space.
