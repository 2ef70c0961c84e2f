# The frame codec

## The problem

Each rank has an idle core and a slow share of the buffer, so every byte saved shortens the write, the drain and the restart. On the
Rayleigh-Taylor boxes, zstd alone saves 12%. Earlier trials had reached 1.56 at 290 MB/s with prediction, byte planes and zstd, and
at most 1.43 with bit packing. The aim was 1.45 at 1.5 GB/s for a writer short of CPU, and more than 1.56 for one that is not.

## The candidates

All are in `bench/codec.cpp`, which checks each round trip. One core of a 32-core EPYC virtual machine whose load was between 78 and
94, so speeds are low and ranges are of three runs. A block for each variable; frames of 38 to 203 KiB.

| Candidate | Ratio | Encode, MB/s | Decode, MB/s |
|---|---|---|---|
| None: copy and checksum | 1.000 | 4,610 to 6,668 | 4,524 to 6,719 |
| zstd 1 | 1.138 | 369 to 403 | 783 to 968 |
| Byte planes + zstd | 1.390 | 504 to 535 | 659 to 688 |
| Differences along x, y and z + byte planes + zstd | 1.541 | 314 to 328 | 472 to 492 |
| **Prediction + bit packing in groups of 8 (`fast`)** | 1.483 | 1,700 to 1,927 | 2,461 to 2,624 |
| **Prediction + entropy-coded lengths (`best`)** | 1.590 | 825 to 895 | 1,084 to 1,185 |
| `fast`, prediction only, AVX2 | 1.484 | 1,526 to 1,920 | 2,113 to 2,369 |
| `fast`, prediction only, baseline x86-64 | 1.484 | 1,056 to 1,104 | 1,934 to 2,007 |

The byte planes here are plain loops, not tuned vector code. Their real cost is that zstd reads all 8 bytes of each double, though 5 are
noise. `best` sends it one byte of each, the residual's length, and copies the noise. The first `src/format/frame.cpp` used byte
planes; "Predict numbers from their neighbours, and test every format" replaced them.

Ratios on other data:

| Data | zstd | Planes | Differences + planes | `fast` | `best` |
|---|---|---|---|---|---|
| The boxes as 4-D blocks | 1.130 | 1.409 | 1.550 | 1.483 | 1.591 |
| The boxes as untyped `.npy` files | 1.121 | | | 1.475 | 1.584 |
| LAMMPS restart, 55,296 atoms of a melt, untyped | 1.800 | | | 2.044 | 2.044 |
| A symmetric blast from a small Euler solver, 64³ | 3.974 | 3.712 | 3.467 | 3.110 | 4.047 |
| Smooth doubles | 1.075 | 1.294 | 1.673 | 1.915 | 2.068 |
| Smooth doubles about zero | 1.035 | 1.208 | 1.395 | 1.397 | 1.535 |
| Smooth floats | 1.166 | 1.650 | 3.554 | 5.921 | 6.712 |
| Mostly quiet | 34.4 | 34.7 | 38.4 | 28.4 | 43.1 |
| Gaussian noise, doubles | 1.043 | 1.103 | 1.101 | 1.113 | 1.135 |
| Rows of particle records | 1.441 | 1.265 | 1.237 | 1.535 | 1.535 |
| Rising 64-bit IDs | 7.34 | 7.59 | 15.6 | 12.5 | 12.7 |

The LAMMPS file changed nothing in the design. The blast and the IDs each changed one rule, as told below.

## Choices made by counting bits

These come from a NumPy model of the boxes, or of half of them, that counted bits without writing them.

| Question | Modelled ratios | Choice |
|---|---|---|
| Map doubles to ordered integers first? | 1.549 with, 1.553 without | Plain bits |
| Groups of 16, 8 or 4 | 1.445, 1.499, 1.520 | 8, which fills whole bytes |
| One predictor, the best of 8, or of 27 | 1.566, 1.583, 1.589 | 27: it also lets a tile ignore a plane that belongs to another variable |
| Tiles of 16, 64 or 256 | 1.595, 1.593, 1.589 | 256 |
| Guess a length from nothing, the left, or a median of three | 1.560, 1.576, 1.589 | The median |
| Predict in floating point | 1.623 against 1.589 | No |

Floating point would gain 2%. But the codec runs inside simulations that may trap on invalid operations or flush subnormals, and a
reader must repeat the writer's rounding exactly. It was not built.

## What failed

- **`best` lost to `fast` on integers**: 11.3 against 12.5 on IDs, and 5.1 against 5.8 on 16-bit waves. Where residuals are all of one
  size, the neighbours' lengths add only noise. A tile may now use its mean length, and zstd looks for fewer matches among the
  lengths: 12.7 and 6.1.
- **Guessing the row from 64 samples** often chose 60 for 20, or a diagonal: 1.545 on untyped boxes. Taking more samples next to the winner changed
  nothing. A shortlist of 8, a closer look at each, and a preference for divisors gave 1.584.
- **Looking for repeats before anything else** cut random bytes from 5.9 to 2.1 GB/s. The guess was a stall on the hash table; the
  profile showed scattered reads of cold memory. The look now comes after the frame has been copied or predicted.
- **A separate loop for the lengths** halved the speed of decoding `best`, from 1.4 to 0.7 GB/s. They are worked out between the bit reads
  again.
- **`fast` tried zstd for any gain of a fifth of the stored size.** On the blast that gave 3.80 at 0.3 to 0.7 GB/s. It now needs a
  fifth of the raw size: 3.11 at 1.3 to 1.5 GB/s.

The encoder was expected to back off by remembering failures. Sampling is cheap enough to need no memory, so random data never
spoils the compressible frame after it.

## Still weak

Rising IDs spend a bit on a sign that never changes. Untyped records at `best` pay for both zstd and prediction, about 300 MB/s on
the LAMMPS file. A plane over 128 KiB leaves no room for a second in its frame, so it gets no prediction along z.

## Figures that the manual had

`codec_bench FILE...` measures files, and `codec_bench` alone measures made-up data. These are from one core of a busy
32-core AMD EPYC virtual machine with AVX-512, checksums included. The mesh is 23 MB of doubles from a real adaptive
Rayleigh-Taylor run; its speeds are the range of three runs, as of commit b9bd6e1.

| Data | Fast: ratio | Encode, GB/s | Decode, GB/s | Careful: ratio | Encode, GB/s | Decode, GB/s |
|---|---|---|---|---|---|---|
| Mesh, a block for each variable | 1.48 | 1.7 to 1.9 | 2.5 to 2.6 | 1.59 | 0.8 to 0.9 | 1.1 to 1.2 |
| Mesh, a 4-D block for each box | 1.48 | 1.9 to 2.3 | 2.5 to 2.9 | 1.59 | 0.9 to 1.0 | 1.2 to 1.3 |
| Mesh, `.npy` files as bytes | 1.48 | 1.4 to 1.8 | 2.3 to 2.9 | 1.58 | 0.6 to 0.9 | 1.2 to 1.3 |
| A LAMMPS restart file as bytes | 2.04 | 0.8 | 1.4 | 2.04 | 0.3 | 1.5 |
| Made up: smooth floats | 5.9 | 2.1 | 2.7 | 6.7 | 0.9 | 1.2 |
| Made up: a mostly quiet region | 28 | 6.1 | 8.0 | 43 | 3.5 | 5.6 |
| Random bytes (`none` encodes at 9.3) | 1.00 | 6.9 | 10.8 | 1.00 | 7.0 | 8.6 |
