# Names by construction, and the odds of the rest

## The problem

A pack's name is its transaction, a rank, a nonce and a number. Every builder of an index has the same rank, so a random 32-bit nonce
was all that told them apart, and a node acknowledged a repeated ID unread. At the headroom, 2,049 builders collide in one version of
2,000. `test_names.py` forces it: 0.2.0 commits the version, and then cannot read it. Two processes that claim one rank under two
coordinators rested on the same 32 bits.

## Who gives the names

| Option | Against it |
|---|---|
| 128 random bits | A new format for shards, tables, index entries and objects, with the old kept for reading. Each extent grows by 12 bytes |
| The term as the nonce, and builders as further ranks | No write is needed, but a term has 64 bits, so its layout would become part of the format. Objects get new names |
| A counter in the version's record | Chosen. No stored name changes its form |

A coordinator reserves 16,384 nonces at a time. The record that opens the version reserves the first block, so a version without faults
costs no further write. A failover, or a retry of the build, costs one. After 262,143 blocks, which is 18 hours of retries, the version is aborted.
The simulator's oracle had no step from `open` to `open`. It now allows exactly the one that raises the counter by one.

## Repeats

A node keeps no checksums in memory, and a CRC would be one more short hash. So it reads the shard back and compares the bytes. Repeats follow only
a broken connection, so the read is rare. It also replaces a shard that has rotted. Writes of one ID are taken in turn, or two disks could each take one.

The refusal has to fail the writer. Treated as any other failure, the node would be left out, and repair would then find the ID there and count it.

## Parity

A shard's checksum is made after its parity, so it cannot show wrong parity. For `verify`, a node reads a segment's shards, finds k
whose frames pass, encodes again and compares. That moves the version once between nodes. Short linear fingerprints of the shards would
move almost nothing, but would neither check the frames nor give the right bytes. An unpersisted GiB on eight nodes takes 1.5 s in place of 0.7
(medians of three, on a crowded machine).

A wrong shard is forgotten and written again on the same disk, where the newer file wins at a restart. If that write fails, repair
may use another disk, so [a start compares the copies](caveats.md#fixed).

Our first draft replaced shards on the caller's word. A reader could have described a segment with a false length, and had right shards overwritten. The node
now looks the segment up in the index first. So the shards of index pages, which only nodes write, and those that a pruned base lends, which are in the archive, are
reported but not replaced.

## The odds

Ten years at the headroom are 350,000 versions of 320 TB, from 100,000 ranks on 512 nodes. We fixed whatever had more than one chance in 100,000.
The figures are calculated, and are for accidents, not attacks. The catalog's own numbers are not covered here.

| What | Bits | Exposure | A collision would | In ten years |
|---|---|---|---|---|
| Builders' nonces | was 32 | 2 million pairs a version | Lose the version | Was 170 times; **now never** |
| Nonces of two processes as one rank | was 32 | Each such event | Mix their bytes | Was 2e-10 each; **now never** |
| Party ID | was 64, now 128 | 1.5e10 pairs alive together, each version | Abort a version, or give an index another's keys | Was 3e-4; **now 2e-23** |
| Open MPI's job token | was 32, now 64 | 10,000 launches of a run, at worst with equal job IDs | Refuse a launch; if with the owner, leave that unfenced | Was 1e-2 and 2e-6; **now 3e-12 and 5e-16** |
| Transaction ID | 48 and the incarnation | Drawn again if the catalog has it, and no record is deleted | | Never, up to 65,535 recoveries |
| Credential ID | 63 | Refused if taken | | Never |
| Job token of a lone `put` or `save` | 64 | 350,000 in a run | As for Open MPI | 3e-9 and 2e-14 |
| The libraries' job tokens | 96 | The same | The same | 8e-19 |
| Boot ID | 64 | 270,000 restarts, each against the boot before | Count shards that a restart lost | 1e-14 |
| A merged list of keys | 64 | 2e8 lists, two alive on a node | Give an index another's keys | 2e-11 |
| Founding number, and the mark on an incarnation | 63, 64 | 1,000 recoveries, all pairs | Take another cluster's entry for its own | 5e-14 |
| Digest of the map | 64 | 100,000 maps, all pairs | Leave a process with old groups | 3e-10 |
| Sum of shard hashes | 64 | 1e9 looks at incomplete versions | List one as buffered; reads use the archive | 5e-11 |
| A buffer file's salt | 64 | At most 1e12 recycled files, each against its last | Let old records show after a crash | 5e-8, times the chance of that crash |
| Digest of a file's piece, for `--base` | 128 | 3e15 changed pieces, each against its last | Keep old bytes | 1e-23 |
| CRC32C of frames, shards, tables and log entries | 32 | We assume 10,000 silent corruptions, one in 11 PB. Bursts of up to 32 bits are always caught | Return wrong bytes, if they also decode | 2e-6 |
| Handshake nonce, secret, upload's temporary name | 128, 256, 128 | At most 4e12 of a kind, all pairs | Allow a replay; mix two uploads | 2e-14 |

The CRC is the largest that is left, and its figure is only as good as its assumption. A site that finds damage a hundred times as often should
want a 64-bit checksum, which is a new frame format.

These cannot do harm: a temporary file's 32 bits (it is created exclusively), the hashes of needed packs in a sweep (a clash spares a stray), and the hashes
for placement, hot spots and the store's index (it compares whole IDs). Slurm's token is not random. Two Slurm clusters that write one run
can repeat it, which is refused, or taken for the same job if it is the owner's.
