# Late nodes and the drain's order, checked

A tester (a model) read the changes for [stragglers](stragglers.md) and [an uneven archive](uneven-archive.md), and tried them on one loaded machine.

## Found

- **Older packs did not start first.** They went by transaction ID, which is random. The only test gave the window its places directly. A share now carries its version's place in commit order.
- **Unreadable versions starved later ones.** Each try went to the head of the line, and kept its uploads for 10 s. Behind three such versions of 72 packs, a fourth was not persisted in 120 s; before the change it took 86.
  A share that [could not be read](overtaking.md) now fails at once and lines up with the newest version, and it takes 8.6 s. The two were not timed apart.

## Held

| Tried | Result |
|---|---|
| 300 ranks on 8 nodes, beside a slow link or a slow or hung disk. Another node is paused, killed, wiped or left alone during the write. As the job ends, the late node is killed and a third is wiped | All 16 versions were read whole and persisted |
| 2,000 reads of a segment from mock nodes, with any shards late and up to two bad, under TSan | Right bytes |
| The new tests of reads and late shards, stopped again and again for up to 4 s | 40 runs of 40 passed |

## Left

**A healthy cluster often repairs.** With 256 ranks on 8 equal links of 8 MB/s, 6 versions of 8 committed without some shard, against 1 of 8 before. Each survey came 2 s later, inside the next checkpoint.
Stalls were 3.29 to 3.47 s against 3.30 to 3.41, so this neither shows nor rules out the cause of the second version's 0.6 s on real machines. Restarts took 2.9 and 3.1 s against 2.9 and 2.8.

By reading, a stand-in whose disk hangs too is not replaced, so that read waits until one of the two nodes is called slow. That is [fixed since](bugs/stand-in-hangs-too.md).
