# A writer's CPU

## The problem

The goal is 0.7 s of a writer's CPU for a GB of borrowed random bytes. It is missed, and nothing in the packer was changed, since
the cost is not there.

The figures are from `cairn bench --ranks 8 --bytes 1GiB --block-size 4MiB --borrow` on 16 local nodes with their folders in memory,
at commit 7a9a846. Other work kept the 32 cores at a load of 135. The profile is one run of six versions for each column, by `perf`.

| Seconds for a GB | No TLS | TLS |
|---|---|---|
| `sendmsg`: the kernel clears new pages for the socket | 0.28 | 0.29 |
| `sendmsg`: its copy | 0.13 | 0.04 |
| `sendmsg`: TCP, delivery on the loopback, and waking the node | 0.21 | 0.35 |
| The cipher | | 0.39 |
| Copies in user space: one into the segment, and those of TLS | 0.17 | 0.35 |
| Parity | 0.07 | 0.07 |
| Both checksums, of frames and of shards | 0.07 | 0.07 |
| The codec's samples | 0.05 | 0.05 |
| **All, as `cairn bench` reports it** | 0.8 to 1.3 | 1.4 to 1.9 |

The packer and the formats take 0.36 s. With TLS the rest alone is almost twice the goal.

## Options

| Option | In a loop of its own, s for a GB | `cairn bench`, no TLS | With TLS |
|---|---|---|---|
| **As it is** | Copy and checksum 0.20; parity and checksum 0.10 | 0.59 to 0.91 | 1.28 to 1.62 |
| Prefetch both sides of the copy | 0.18; 0.10 | | |
| Copy around the caches | 0.14; 0.12, since parity then finds nothing cached | 0.63 to 0.96 | 1.32 to 1.62 |
| Parity and shard checksums together, in tiles of 16 KiB | 0.20; 0.10 | | |
| No copy at all. It stores wrong bytes, and only shows what sending from the caller's memory could save | | 0.65 to 0.88 | 1.21 to 1.79 |

The last two columns are versions 2 to 4 of three alternating runs, at commit e9cc77b and a load of 150 to 240. These were throwaway patches,
and are in no commit. Not even the last differs from the first by more than the noise. Sending from the caller's memory would also make a shard
a list of pieces, and an abort would have to wait until no socket refers to them. So none was kept.

What is left to try is in the network: a cipher that uses the wide AES instructions, which OpenSSL 3.0 does not, and larger writes.
A real network card would also take away the delivery, which the loopback charges to the sender.

## Wrong guesses

- That futile compression was a cost. On random bytes the samples rule out both codecs, and neither appears in the profile.
- That page faults were. The buffers are reused, and only a process's first version pays for them.
- That the two checksums were worth joining. Together they are a twentieth of the whole.
