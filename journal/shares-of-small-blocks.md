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

What is left:

- The nodes' disks still read whole frames, once for each rank. Where they are the limit, this gains nothing.
- Keys that are spread evenly need a leaf of the index each, which is 47 of those 48 bytes. Looking keys up on the nodes would end that, but move the parsing of each leaf from thousands of ranks to a few nodes. I did not build it.

A loop that asks for a frame a second time gets it whole and keeps it. So random gets of these blocks receive 15 bytes for one, and not 171.
