# A codec that relates a box's variables

## The problem

Once the links are full, only fewer bytes shorten the stall, the drain and the restart. The predicted codec (codec.md) is
level with fpzip, but solvers store variables that follow from others, and no general codec knows that. A throwaway
prototype showed what that is worth. This entry is about making it a stored format.

The ratios are of four data sets: Athena++ turbulence, Dedalus convection, a Meep waveguide and AMReX Rayleigh-Taylor. Speeds are
CPU time on one core of a machine whose load was 60 to 200, so each core was shared with its twin thread. No idle machine has timed it.

## What each stage gains

From the prototype, with whole boxes, leaving out one stage at a time:

| | Athena | Dedalus | Meep | Rayleigh-Taylor | Kept |
|---|---|---|---|---|---|
| All stages | 1.334 | 1.471 | 2.947 | 2.211 | |
| No fitted stencils | 1.317 | 1.365 | 2.753 | 2.177 | Yes |
| No escapes or copied rows | 1.334 | 1.471 | 2.731 | 2.078 | Yes |
| Formulas rounded in another order than the solver's | 1.334 | 1.471 | 2.947 | 2.156 | Several orders are tried |
| No taps on other variables' residuals | 1.332 | 1.472 | 2.950 | 2.213 | No |
| No division by the density | 1.331 | 1.471 | 2.953 | 2.209 | No |
| Neither of those two | 1.326 | | | | |

The codec as built gives 1.327, 1.474, 2.976 and 2.214. With no formulas, as when each variable is its own block, Meep falls to 1.48.
The aim for Athena was 1.33. Either dropped stage would reach it, for 0.3% on one data set and a second copy of every variable in the
decoder. I chose the simpler format.

Tried on the built codec, each by itself:

| Change | Effect on the ratios |
|---|---|
| The last variable's surprise at the same cell as a context | At most 0.05%. Dropped |
| A running mean of the row's errors in place of the last one | 0 to 0.4% worse. Dropped |
| Odds that adapt half as fast, or twice as fast | Within 0.1% |
| Twice the samples for the fit | At most 0.02% |
| The window of lengths one or two lower | None |

## What it costs

Shares of the encoder's time on Meep and Rayleigh-Taylor, by `perf`: the walk over the cells 55%, the backward pass of rANS and the copies 25%, the products
for the fit 13%, solving it 3%, and the search for formulas under 2%.

By count, the stencil takes 26 multiplications and additions for eight cells at once, which is 4 to 7 cycles a value. The bound is latency. A
cell's error sets the next one's context, so the decoder's chain runs through the context (about 20 cycles), the symbol (20), the tail (8) and the
correction (12): some 60 cycles, or 500 MB/s of doubles at 3.7 GHz. It measures 340 to 460, and the encoder 240 to 300. AVX2 was within 10% of AVX-512.
Float32 costs the same for each value, so it has half the speed in bytes, and misses the aims of 200 and 300 MB/s. Two rows in flight would hide the latency, but need another version of the format.

The writer also runs the careful level until that has lost, so no frame is larger than before. That takes about a quarter of its time.

## Choices in the format

- **A formula is a program for a stack**, whose operands are distances back. The prototype had five named formulas, and each new one would
  have been a new format. Now only the writer's search knows physics. It tries each kind over all choices of variables on eight cells, and looks
  for a constant quotient, which gives the factor.
- **Floating point in the decoder.** Integers would be safe by themselves, but a formula is exact only in the solver's own arithmetic. So the build forbids
  fused multiplications, the codec sets its own rounding, flushing and traps, and a checksum covers the decoded bytes. The samples in `tests/frames` pass with clang, with g++ 14,
  with `-O3 -march=native -ffast-math` before the project's flags, and on emulated Arm. Built with `-ffp-contract=fast`, they fail their checksums, as they should.
- **A value with the wrong sign is stored by itself**, since its miss would take all 64 bits.
- A decoder in Python that followed docs/formats/modelled.md alone read all the samples, which use every operation, kind of row and escape.

## The size of a frame

| Raw bytes | Athena | Dedalus | Meep | Rayleigh-Taylor | A cell of Rayleigh-Taylor, at most, computed |
|---|---|---|---|---|---|
| Careful, 256 KiB | 1.273 | 1.315 | 1.301 | 1.591 | 165 kB and 0.2 ms |
| 256 KiB | 1.325 | 1.463 | 2.461 | 2.186 | 120 kB and 0.6 ms |
| 512 KiB | 1.327 | 1.470 | 2.619 | 2.188 | 240 kB and 1.2 ms |
| 1 MiB | 1.327 | 1.474 | 2.918 | 2.216 | 470 kB and 2.5 ms |
| 2 MiB | 1.327 | 1.474 | 2.976 | 2.214 | 950 kB and 5 ms |

I had expected to need 1 MiB. But 512 KiB keeps the gain on three data sets, and an evicted cell stays one request of at most 512 KiB. So that is the
default, and `best` takes 2 MiB.

Frames of consecutive bytes would have been simpler, but hold only three of Meep's twelve variables, and gave 2.03. Slabs needed no new kind of
index entry: a variable's part of a frame is an extent with a skip, as for small blocks that share a frame. They are used only if a formula is found,
since whole variables compress better otherwise (1.474 against 1.466 on Dedalus) and are cheaper to read.

## When the writer uses it

Time in which all of a writer's memory is on its way to the nodes earns three times as much for modelling. The wait at the end of a version earns only what exceeds
100 ms, since a short one is round trips. A thread that lost its core while modelling pays for that 16 times over, since the core was not idle. The first two segments
never wait for this codec. These constants were reasoned, and checked on a model of a link in the unit tests.

## The benchmark hid the gain

`cairn bench --effort best` first gave 1.98 on Rayleigh-Taylor and 2.44 on Meep. It made each copy of an array differ by adding up to 2^24 to every element's bits,
so no formula was exact any more. It now scales floats by a power of two and shifts every 4,096th, and gives 2.20 and 2.82. I have not traced what Meep still loses.

In single runs on a machine whose load was 250, a cell of Rayleigh-Taylor took 3.7 ms at the median from narrow frames, and 8.6 to 11.5 ms from those of `best`.
With `best`, the benchmark reported a client memory of 31 to 38 MB, against 26 MB.

## What a tester (a model) found

It wrote random blocks and boxes of up to 8 dimensions and 300 variables through a running cluster, with NaN payloads, infinities, subnormals and
random bits, and read them back whole and in parts. It read larger ones from the archive and on a base, with other rounding, flushing and traps. No byte
was wrong, and the format needed no change. The faults were in the costs:

| Input | Fault | Fix, and its gain by itself |
|---|---|---|
| Shape 7, 26, 2, 2, 10, 2, 2, 7: 800 kB with few distinct values | Taken for 7,280 variables of 28 cells, in which nearly every formula looked like a multiple. The version missed its deadline of 60 s | Many tiny variables count as planes of one: 0.03 s. A search also stops after 256 tries and one for each 16 cells, which changed no ratio of real data |
| 100 variables of 20 x 21 x 22, one of them derived | `cairn get` fetched and decoded each slab for each variable: 2.3 s of CPU, against 0.01 s for narrow frames | A stream gathers such stretches in the order of their frames, and slabs have at most 32 variables. Together 0.04 s, and 0.5% fewer bytes |
| 30 variables drawn from a table, one a copy | The slabs lost, and each variable's part of each became a narrow frame: 3.9% larger than the fast codec | What no wide frame takes is cut into whole frames afterwards |

A slab is still compared with narrow frames of its own parts, which are shorter than those that it replaces. So a pattern that only the longer ones see could
make it lose by more than 2%. No such input was found: extruded fields came out at a quarter to three fifths of the fast codec's size.

On what the codec was not tuned to, single boxes gave these ratios. Reversing Rayleigh-Taylor's variables hides some relations, since a formula uses only earlier ones.

| | As stored | Axes swapped | Variables last | Variables reversed | Rounded to float32 |
|---|---|---|---|---|---|
| Athena | 1.32 | 1.32 | 1.32 | 1.32 | 1.64 |
| Rayleigh-Taylor | 2.15 | 2.15 | 2.15 | 1.84 | 3.10 |
| Meep | 2.39 | 2.38 | 2.39 | 2.39 | 3.41 |

Smooth random fields gain 4% over the fast codec in doubles and 9% in float32, and Gaussian noise 2% and 4%.

## On slow links

The same tester ran `bench/spool.sh FOLDER MESH fast blocking` on Rayleigh-Taylor: 16 nodes with capped links and two ranks, on a machine whose load was about 20.
Each figure is one version of one run.

| Each rank | Fast: stall, s | Default: stall, s | Its ratio | Over the time for the raw bytes once |
|---|---|---|---|---|
| 250 MB at 55 MB/s | 3.77, 3.94, 3.98 | 2.80, 2.77, 2.74 | 2.07 | 0.60 to 0.62, against 0.83 to 0.88 |
| 500 MB at 55 MB/s, with readers | 7.46, 7.87 | 5.39, 5.90 | 2.12 | 0.59 and 0.65, against 0.82 and 0.87 |
| 400 MB at 250 MB/s | 1.40, 1.39, 1.41 | 1.20, 1.48, 1.30 | 1.73 | 0.75 to 0.93, against 0.87 to 0.88 |

So the aim of 0.58 is narrowly missed. On the faster links the mean is 5% shorter, but one version took 6% longer, for nearly three times the CPU. In the run with readers,
a cell's p99 was 269 ms with the default and 315 ms with the fast codec, and 183 against 190 ms during a checkpoint: the queues on the links set it, and not the frame.

## A second pass

The sections above describe the first build. Speeds here are of CPU time, old and new in turn, at a load of 30 to 80.

| Change, each by itself | Effect |
|---|---|
| No context waits for the cell before | 0.04 to 0.35% more bytes, Dedalus most. Using the cell two back regained nothing |
| With that, the writer predicts by vectors, and two rANS states take turns | Encoding 1.2 to 1.5 times as fast, and decoding too. Not timed apart |
| A running mean of errors over rows | 0 to 0.2% worse. Dropped |
| One earlier variable's residual guides the prediction | Athena 1.327 to 1.331: its energy follows its density. A model of all taps together gained 0.07 bits a value more |
| A floor under each sample's roughness in the fit | Up to 0.4% |
| A row is mixed only if that saves half a bit a cell | Float32 0.35% on Rayleigh-Taylor |
| Slabs grow by their derived variables, up to 128 Ki values | The default goes from 2.61 to 2.91 on Meep, and from 2.19 to 2.22 |

Three small solvers written for a check gave, old and new with nearly the final constants: Euler 1.762 and 1.768, Gray-Scott 1.358 and 1.384, a wave 3.473 and 3.486.
Float32 encodes at 160 to 245 MB/s and decodes at 210 to 355, so it still misses 200 and 300 on some data. Mixed rows, with two symbols a cell, take half of the decoder's time on Rayleigh-Taylor.

**Where the stall goes.** With 250 MB a rank it was 0.614 of the raw bytes' time. The bytes at 2.19 with parity are 0.522. Frames left to the narrow codecs, at the start
and after each lost time slice, added 0.030. Packet headers at an MTU of 1,500 add 0.025 (computed). The remaining 0.037 is 0.17 s that I did not trace: the first segment, the commit, and the last version's drain.
Now the writer models whenever a segment is still on its way (more, before it has ever waited), and stops if the links catch up. The 16-fold penalty gave way to one rule: a thread that gets under two thirds of a
core uses the fast codec. Before, waits for crowded nodes bought effort that crowded them further. On a machine with more work than cores, that rule often keeps the codec off.

**Narrow frames stay at 256 KiB.** At 32 KiB a cell would fetch 14 to 25 kB in place of 136 to 206. The four data sets would be 0.5 to 2.6% larger, but smooth waves 4.5% (fast) and 9% (careful), and
encoding about a sixth slower. At 64 KiB the waves still lose 2 to 4%, and a cell fetches 39 to 51 kB. That breaks the limit of 2%, and the stall comes first. `codec_bench` prints these.

On one busy machine with four nodes, a cell of Rayleigh-Taylor took 0.75, 0.70 and 1.5 ms at the median with the efforts `fast`, `auto` and `best`, and 6.6, 5.0 and 5.7 ms at p99, in one run of 1,500 reads each.

**The format's page.** A tester (a model) wrote a decoder from the page alone, and it failed on all 14 samples, at the second variable. The page gave a variable's first cell no taps, but the code
predicts it by the value before. With that one change, all have the right checksum. They use every operation, kind of row and escape, but no guide into a row that is a copy.

## What float32 and the stall still lack

On float32, the encoder spends about a fifth of its time on symbols and tails, a sixth on the backward pass, a fifth on stencils and escapes, a sixth on the fit, and under a tenth on the careful level.
The decoder's loop over plain cells has about 125 instructions, and the vectors' work on each row takes a third of its time. So 300 MB/s, or 13 ns a value, needs about 4 instructions a cycle at 3.7 GHz.
A core whose twin thread is busy does not give that: at a load of 140, the four data sets encoded at 145 to 190 MB/s and decoded at 230 to 335. Doubles ran at 360 to 405 and 530 to 760.
Clearly more needs several cells in a vector, which is another format.

| Change, timed beside the old code on one CPU | Effect |
|---|---|
| Up to five vectors go through a stencil's terms together | About 3% of the walk, both ways |
| Clang no longer turns conditional moves into branches | About 3% more for the decoder |
| A dividend that is always large, so that the division has no random branch | About 1% of the encoder. Dropped |
| A table of reciprocals for that division | The backward pass took 23% longer. Dropped |

The stall's floor is 0.548 of the raw bytes' time: 1/2.19, times 16/14 for parity, times 1.05 for headers, which the shapers' counters confirm at an MTU of 1,500. So 0.58 leaves 0.15 s for 250 MB a rank, and 0.29 s for 500.
The fast codec's own stall is 0.09 s over its floor, for the first segment and the commit. The narrow segments that fill the links at the start cost up to 0.13 s (computed). Neither grows with a rank's bytes, and at the lab's 5 GB they would be 0.002.

**On an idle machine** of an older kind (2.4 GHz), f79659a and 65a005d ran three times in turn. Their speeds varied by a third from run to run, and showed no difference: float32 encoded at 84 to 143 MB/s and decoded at 135 to 282,
and arrays of doubles at 136 to 233 and 293 to 547. With 500 MB a rank, a first version stalled for 0.572 to 0.579 of the raw bytes' time. The second, which meets the first's drain, took 0.585 to 0.605.

## The rules in full, as of 0.5.0

The writer samples each frame. Random bytes are stored raw, numbers are predicted, and zstd is tried where bytes are
skewed or repeat. The smallest body wins. For untyped bytes it guesses the element width (4 or 8), the alignment, the
row and the plane; for typed blocks it guesses what the shape leaves open. Frames under 1 KiB get only zstd.

| Level | Frames | zstd is tried when | With the effort `auto`, it is used |
|---|---|---|---|
| Fast | Narrow, packed in groups; singly for rows of records | It promises to save a further fifth of the frame | Otherwise |
| Careful | Narrow, packed singly | It promises any gain | While compressing has taken less than half as long as the waits for the nodes |
| Modelled | Wide, if that is smaller than careful | | While earlier segments are still on their way, and the rank waits for the nodes a quarter of the time |

A rank in the background, or with under two thirds of a core, uses the first level. But one in the background uses the last if half of the buffer was waiting for the drain when the version opened.
The effort `fast` always takes the first level, and `best` the last. Set it with `effort` when connecting, in any language.
In a block whose frames do not shrink, only every eighth is searched for repeats.

Blocks and boxes of floats that have a shape and at least 16 KiB can be modelled. The variables may be in one block or box, along
its first axis or a last one of at most 16. Or they may be blocks, or boxes of several arrays, that have one shape and are put one after another: so put box by box, not variable by variable. The writer searches them for copies, multiples, sums, products, quotients, norms,
kinetic energies, ratios that are constant in each material, and staggered fields without divergence.

It relates as many variables as fit an eighth of the client's memory, so 8 MiB by default: raise `memory_bytes` for larger boxes.
A wide frame has at most a 32nd of that memory for each thread, and with the effort `auto` 512 KiB besides its derived variables, up to 1 MiB. Related variables that exceed it are
cut into slabs, at most 32 together. Each frame then holds one slab of all of them, and the block has an extent for each variable's part of each frame.
Reading one of the related variables fetches and decodes them all, so read them in one call, or box by box. A stream decodes each frame once, if a third of its memory holds them.

No frame sees another. So data that repeats at long distances comes out larger than with `zstd -1` on the whole file: 31 times for one pattern of 40 kB
over and over, and 1.2 times for values drawn from a table of 50.

Ratios on boxes of doubles from four solvers, each box one block, by `codec_bench FILE...`:

| Data | zstd -1 | Fast | Careful | Modelled, 512 KiB (`auto`) | Modelled, 2 MiB (`best`) |
|---|---|---|---|---|---|
| Athena++, turbulence | 1.06 | 1.23 | 1.27 | 1.327 | 1.331 |
| Dedalus, convection | 1.05 | 1.26 | 1.32 | 1.466 | 1.470 |
| AMReX, Rayleigh-Taylor | 1.13 | 1.48 | 1.59 | 2.22 | 2.22 |
| Meep, a waveguide | 1.09 | 1.24 | 1.30 | 2.91 | 2.97 |

On one core of a busy 32-core AMD EPYC virtual machine, a writer models these at 235 to 375 MB/s, its try of the careful level included, and a reader decodes them at 415 to 705.
An older EPYC of 2.4 GHz gave 147 to 230 and 325 to 547. Float32 has about half those speeds.
