# The cheaper byte, tested

A tester (a model) who had not written [the change](cost-of-a-byte.md) set it against the code before it, with cases of its own.

| Tried | Result |
|---|---|
| 30,000 random cubes of both widths: any shape and order, derived variables, values a few units apart, scales from subnormal to overflow, and NaNs, infinities and zeros strewn in. The new modelled writer, on each of three instruction sets, and the old reader | 89,637 frames came back whole, and the three sets gave the same bytes |
| Half of them the other way round | 44,799 frames came back whole. The new writer's bytes are 0.4% fewer |
| 200,000 keyed digests of randomly cut pieces, and four of 4.5 GiB in one piece | All equal the old ones |
| 300 MB of the mesh, borrowed and at `best`, over TLS. A restart by 64 ranks behind one capped link, while a third of the processes were paused again and again | No wrong byte. The ratio went from 2.216 to 2.214 |

In the last, the nodes' peak memory was 84 to 93 MiB, and 65 to 79 before, in one run each and with other changes between them. A socket that has taken whole batches and then fills now leaves up to four times as many sealed bytes behind, which no budget counts.

Not tried: processors without VAES or AVX-512, and nodes with more than 16 network threads.
