# Loops of gets

Real restarts read one block at a time. Each `get` was a round trip: 305 µs for 4 KiB where `get_many` took 6, and 102 ms if the version was evicted and had been
opened with `open`. The limit is the time of `get_many`, plus the round trips that it takes to see a pattern.

All figures are from `bench/interfaces/reads.py` on a busy 32-core machine, with TLS and an archive 100 ms away.

## Two patterns, since neither covers the other

**Trails** follow places in a writer's bytes, so keys do not matter. Nobody knows where later frames start. The first trial therefore fetched the rest of the segment, which is up to
7 MiB for each writer that is being read, whatever the reader's memory. Now any range may be fetched, and each frame is checked as it is taken. Every failure falls back on the plain read.

**Guesses** follow keys: a number that counts, or an even walk through the index. They cover strided shares and listings, where the places look random. A guess is an ordinary bulk read, done
inside the `get` before. That needs no thread, and shows in the worst call: 7 to 20 ms. The next guess is twice as long as what was used of the last.

| µs a block, of 12,000 B | Before | Now | `get_many` | By |
|---|---|---|---|---|
| Writers' order, shuffled keys | 283 | 18 | 14 to 16 | Trails |
| Key order, dealt to four writers | 325 | 19 | 14 to 16 | Trails |
| Every sixth | 258 | 64 | 53 | Guesses |
| Key order, written shuffled | 466 | 34 | 16 | Guesses |
| Random: requests a block | 1 | 1.02 | | Neither |

A thread also keeps its leaf of the index between calls. Together, a loop over blocks of 256 B went from 4.0 µs to 1.0, where `get_many` takes 0.9.

## A distant archive

After `open`, the loop waits for the root, a leaf, the first block, the second with its segment, and then all the rest: two delays more than a bulk restart, whatever the size.
Staging at the first read would save both. I left that to `restart`, because an analyst who reads the first block of 1,000 versions would stage 64 GB.

| 64 MiB in blocks of 32 KiB, after `open` | Seconds |
|---|---|
| Before | 209 |
| Trails | 0.75 |
| The segment table's page fetched beside the first segment | 0.63 |
| `get_many` after `restart` | 0.42 |

The first reads of each rank fetch single frames, which the whole segment then held again. A node now fetches only the gaps between what it has. For 16 loops in mixed orders, the archive
sent exactly the version's bytes. With an archive alone there is no node, and a reader may fetch up to a sixth of its memory beyond its share.

Listing 2 million evicted keys took 20 s, with 8 pages in flight. A walk that has lasted four leaves now asks for whole segments of the index, up to 4 MiB ahead: 0.9 s.

## Wrong guesses

- I let a trail of four steps take any nearby read, and counted that as order. Random reads of 256 blocks then asked for three times their bytes ahead. Only even steps count now, and it is under 1%.
- A trail that reached the next writer waited for its old turn to ask for more, and read 24 frames one by one: 3.4 s from the archive alone, and now 1.1.
- Guesses first staged every segment that they touched. For one block in a thousand, that is 200 times the bytes (computed). They now stage as `get_many` does.

## What an independent test changed

**Memory.** The caches' limits and a read's window came to four thirds of `memory_bytes`. Smaller shares would slow every loop, and dropping what was read ahead would fetch it twice. So a read that
fetches over a quarter of its window first empties two caches that only save round trips: stored pages and guesses. By their limits, one thread's reads of blocks now stay within the whole. Loops of 4 KiB and 8 MB fetch the same bytes as before.

**A guess that cannot be read** held up the good `get` before it for a whole timeout, and then ended all guessing. A tester (a model) gave guesses and the segment table a sixteenth of the timeout, and pauses that grow fourfold.
With the next blocks evicted and the archive out, the worst `get` now takes 3.8 s. The pauses count calls and not seconds, so one stall of a busy host costs few guesses.

| A loop in random order, on a machine with ten times more load than cores | Median call before, µs | Now | Nodes' CPU before, µs | Now |
|---|---|---|---|---|
| 200,000 blocks of 256 B | 425 | 499 | 336 | 492 |
| 24,000 of 4 KiB | 589 | 504 | 392 | 340 |
| 3,000 of 32 KiB | 658 | 607 | 412 | 400 |

Each is the median of five runs. Only the smallest blocks lose, probably as a node now decodes a whole frame for each. With Zipf's law no size's median call is slower.

## Rules that the user's manual leaves out

A plain loop of `get` is read ahead if it follows the writers' order, forwards or backwards, or a listing, or if a number in its keys changes evenly. That takes up to three eighths of `memory_bytes`.
