# Comparing with peers

A comparison is worth only as much as its weakest configuration. [The tables](figures-peers.md) have the figures.

## The first limit was no limit

The first fio job used direct I/O in 1 MiB writes. For 8 GB it took 3.74, 4.10 and 3.71 s, while buffered files
took 2.53 and 2.23 s and ADIOS2 2.04 s. Against that "limit", Cairn's 2.55 s on the mesh and 3.99 s on random
bytes met both goals, at 0.68 and 1.07. The virtual disk takes at most 254 pieces of memory in a request, so we
tried other jobs on another idle machine (6 GiB, alternating):

| fio job | GB/s |
|---|---|
| Direct, 16 files, 1 MiB, depth 8 (the first) | 3.99, 3.58, 3.36, 3.88, 4.18, 4.16 |
| Direct, 4 files, 4 MiB, depth 4 | 3.58, 2.54, 3.14 |
| Direct, 32 files, 4 MiB, depth 8 | 4.58, 4.82, 5.01 |
| Buffered, 32 allocated files | 2.70, 4.84, 4.39 |
| Buffered, 32 growing files | 4.25, 4.74, 4.44 |
| Direct, 32 files, 8 MiB, depth 8, huge pages | 4.57, 5.25, 5.50 |
| **Direct, 16 files, 4 MiB, depth 4, huge pages** | 5.67, 5.23, 5.53 |

The fastest is now the limit, and both goals are missed. Cairn was not profiled in these runs.

## The disk has no one speed

A 4 GB probe gave 5.8 GB/s, and 15 GB runs after it gave 2.0 to 3.0. We blamed the probe's size, and now probe
with a whole version. That was at most half right: a 12 GB probe then gave 5.6 GB/s, and the same job fell from
5.5 to 3.3 over the next eight minutes. So the archive's rate is a tenth of the rested disk's. The drain starts
after the commit, so with one version it does not touch the stall.

The mirror's 24 GB took 6.4 times as long as one copy's 12 GB. Two copies should cost two times; the likely cause
is a cache in the disk's host, which we cannot see. That ratio is no credit to Cairn.

## Choices that favour the peers

- Files, HDF5, Ceph and SCR get packed blocks. An application would have to pack them and keep its own index.
- Files start their write-back as they go, so copying and writing overlap.
- Ceph has Cairn's 14+2, whole stripes, the settings for SSDs and no debug logs. Its placement groups are active
  and its connections open before the clock starts.
- ADIOS2 was to compress with Blosc too, but conda-forge's 2.12 MPI build refuses that operator.
- SCR's parity came to 0.067 (XOR) and 0.143 (Reed-Solomon) of the data, which confirms sets of 16.

These configurations were reasoned; only fio's was searched for.

## The same bytes

The drivers link the generator of `cairn bench`, so keys, shapes, shares and bytes are the same by construction.
They zero their memory and drop the cached pages before reading back. A driver altered to flip one bit of the
second copy failed, naming that byte.
