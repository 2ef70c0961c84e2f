# Choosing the effort from measured rates

## The problem

On capped links, `bench/job.sh` stalled for 2.9 to 3.05 s with `--effort best`, and for 3.3 to 4.1 by default. A blocking job on fast links waited 6.5 s for the archive with the fast codec, where the best needs 4.5.

The old rule earned effort by waiting. But a rank of that job stores 57 MB and has 44 MB of memory, so it hardly waits before most is sent. Waiting for room earned nothing.
Around that had grown two balances, two thresholds of backlog, a test for a crowded core, and a switch for the background.

## The rule

Compressing and sending overlap, so a byte costs the longer of their times. The writer measures both, and takes the highest level whose time is less than the sending's. Where the two cross, it alternates.

- **Sending** is the time for which segments were on their way while it packed or waited, over the raw bytes that were stored meanwhile. If the drain is behind, the rank's part of the archive's rate counts if it is slower. In the background only that does.
- **Compressing** is by the wall clock. A crowded core then needs no rule of its own.
- Both forget over 32 MiB. A level that is not in use returns to its first guess over 1 GiB, so it is tried again on about a hundredth of the bytes.

Three constants remain. Links that only keep pace with a codec measure exactly as slow as it, so sending counts 5% less. The first 100 ms of a version's last wait are taken for round trips. And until the first segment is stored, the links count as slow.

| Rejected, by argument | Why |
|---|---|
| Model whenever so many segments are on their way | The segments that fill that backlog get the fast codec, in every version |
| Start with the best | A small save on fast links would take several times as long |
| Wait for a first measure | On slow links it comes after 0.6 s, when all of the memory holds fast frames |
| Time only the bytes that have not left yet | It leaves out the disks, and needs a hook in each connection |

A model of a link in the unit tests draws 300 rates, crowdings and latencies, and demands 5% of the better fixed effort in each of three versions of 2 GB. It does not model ranks that take the cores from nodes.

## Figures

`bench/job.sh` with the Rayleigh-Taylor mesh on an idle machine of 32 cores, three runs in turn. A cell has the range of the first stalls in seconds, that of the later ones, and the ratio.

| The limit | `auto` | `fast` | `best` |
|---|---|---|---|
| Links (`LINK=25000000 BYTES=2GB`) | 3.13 to 3.15; 3.15 to 3.21; 2.17 | | 3.02 to 3.11; 3.16 to 3.43; 2.22 |
| Cores, with disks in memory | **0.73 to 1.06**; 0.68 to 1.30; 1.53 | 0.66 to 0.88; 0.68 to 1.03; 1.48 | 1.27; 1.44 to 1.51, in one earlier run |
| Six cores for all, and 1 GB | **0.86 to 1.06; 0.66 to 0.86**; 1.52 | 0.65 to 0.92; 0.55 to 0.77 | |
| One disk, in one earlier run | 1.03; 1.11 to 1.14; 1.82 | 1.11; 1.20 to 3.41 | 1.42; 1.37 to 1.46 |

Where links are the limit, `auto` is within 4% of `best` from the first version on. The aim of 2.9 s is missed by both: stripes now leave spares, which sends 3% more bytes.

**Where cores are the limit, the aim of 5% is missed.** Run by run, the first stall is 11 to 20% over `fast` on 32 cores, and 15 to 35% on six. On six the later ones are a median of 14% over. On 32 they were level in two runs, and 52 and 81% over in the third, which was not traced.
The likely cause is that the rule takes the longer of two times, which holds only if they overlap. On shared cores they add up, and a writer that tries the best codec slows the nodes that it then measures.
[A later rule](#where-cores-are-short) answers that.

Where the archive is the limit, the stalls from the fifth version on were 6.5 to 6.7 s at 0830dd1e. They are now 4.39 to 4.63 in two runs, with means of 4.50 and 4.49, and 4.46 to 4.56 with `best`, whose mean is 4.51. The drain used 0.996 and 0.999 of the rate.
That is [the loop](full-archive.md) with `LINK=400000000 ARCHIVE=40000000 BYTES=400000000 CAPACITY=110000000 RANKS=6 VERSIONS=14` and `--data MESH`.

## Where cores are short

On 32 real hosts with 128 ranks on 4 cores, the rule chose the modelled codec from the second version on: 7.1 and 6.0 s, against 4.5 with `fast`. Sound hosts were no slower for it, but weak ones compressed until 6.7 s.
The drain was not the cause, as under a tenth of that buffer was in use. Sending seemed slow because it needed the same cores.

So a wait for a core now counts three times, since the best level saves a third of the sending and overlaps with none of it. A weak host waits longest, and so compresses least. A level is also taken to cost at least two or four times the fast one, so that a crowded thread need not try it.
A drain that is behind is still compared with the plain time. Writers with helper threads keep the old rule.

In the unit tests' model with shared cores, it stays within 11% of the better fixed effort. **Crowded ranks on slow links can lose,** by up to a half, as the rule cannot see that the sending needs no core. The host's idle time would tell.
Not built: the coordinator telling the last ranks to hurry. In a job with a few large ranks, those would never compress hard.

With six cores for all and 1 GB, in three rounds at raised priority on a busy machine:

| Seconds | First stalls | The median of nine later ones | Ratio |
|---|---|---|---|
| Before: `auto`; `fast` | 0.87 to 1.51; 0.80 to 1.17 | 0.64; 0.55 | 1.53; 1.48 |
| After: `auto`; `fast` | 0.83 to 1.78; 1.12 to 1.44 | 0.55; 0.57 | 1.51; 1.48 |

**On 250 real hosts [it did not help](idle-in-a-write.md#on-250-hosts):** `best` was faster there than `auto`. A weak host may lack the CPU to send more than to compress. Here, the first stalls are too noisy to show anything. On capped links, on an idle machine, the ratio stayed at 2.17.

## What it costs

- A first version cannot know that the archive is the limit. In the loop it gets the fast codec, so the third stall is 6.2 to 6.9 s, once. With `best` that wait comes a version later, and is 5.1 s.
- A drain counts as behind from a third of the buffer on. A burst that would have fitted then pays for the best codec: that has not been measured apart from [a lack of cores](#where-cores-are-short).
- The rule asks what a level costs, and not what it saves. Floats that are noise get the modelled codec's try whenever there is time for it.
- Links that leave time now cost CPU from the first version on: over three times the fast codec's.
