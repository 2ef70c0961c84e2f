# A rank's share of small blocks

Blocks under 4 KiB share frames of 64 KiB. A restart on other ranks wants one block of each, so a 2,000th of 500,000 blocks of 256 B fetched 158 bytes for one. The goal was 8.

## Smaller frames fail

That goal needs frames of 2 KiB. A first trial had found only 1.2% more stored at 4 KiB, probably because its blocks were shuffled and had nothing in common. These are the solvers' samples in their own order, with the fast effort, against frames of 64 KiB:

| Frames | Athena | Dedalus | Meep | Rayleigh-Taylor | Text | Noise | ns a byte to encode the samples |
|---|---|---|---|---|---|---|---|
| 64 KiB | | | | | | | 0.5 to 0.7 |
| 16 KiB | +1.0% | +1.2% | +1.0% | +1.2% | +7% | +0.1% | 0.9 to 1.1 |
| 4 KiB | +2.8% | +3.4% | +3.6% | +5.3% | +25% | +0.3% | 2.0 to 2.3 |
| 2 KiB | +5.0% | +6.2% | +6.0% | +9.3% | +40% | +0.7% | 2.7 to 3.4 |

Every checkpoint would pay that, for a rare kind of restart.

## The node cuts

Decoding a frame takes 15 to 35 µs, about what it costs to send it. So the node that has most of a frame decodes it, and sends only the wanted blocks. One request carries those of many frames.
No format changed, and old versions gain too.

| Bytes received for one, index included | Before | Now |
|---|---|---|
| A sixth of the keys | 3.9 | 1.04 |
| A 64th | 41 | 1.06 |
| A 2,000th | 158 | 1.46 |
| Every 64th | 44 | 3.7 |
| Every 2,000th | 233 | 48 |

The nodes' disks still read whole frames, once for each rank. Where they are the limit, this gains nothing.

A loop that asks for a frame a second time gets it whole and keeps it. So random gets of these blocks receive 15 bytes for one, and not 171.

## The node looks up

Keys that are spread evenly need a leaf of the index each, which was 47 of those 48 bytes. A restart's `get_many` now sends such keys to the nodes, if it wants at most 16 in each of 32 leaves or more.
The fear had been that a few nodes would parse for thousands of ranks. But all ranks walk the leaves in one order, so a node keeps the parsed ones. That has been run with one reader only.

| Three runs on a busy machine | Bytes for one, before | Now | ms, before | Now |
|---|---|---|---|---|
| Every 2,000th | 47.6 | **1.5** | 148, 162, 67 | 126, 40, 43 |
| Every 64th | 3.7 | 3.7 | 210, 152, 259 | 214, 204, 190 |
| A sixth | 1.04 | 1.05 | 237, 163, 223 | 205, 171, 188 |

- Only a value counts as an answer. A key that a node does not find, or answer within 2 s, is looked up as before, so no node can make a block seem absent.
- A node follows no link. A writer can store any bytes as a frame, and a page of its making could lead to another user's index.
- A reader that is no restart still fetches the leaves, as it may want them again.
