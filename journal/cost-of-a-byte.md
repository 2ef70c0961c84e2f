# What a byte costs a node and a rank

The aim was half of [0.6.0's CPU time](study-data-path.md) in a node, with TLS, syncs and checksums on. **That is missed.** A node saves about a tenth,
and meets the aim only with a large rank's shards, on the faster of two machines. A rank that uses the modelled codec saves a third, which matters more:
on [250 hosts](where-the-time-goes.md) the ranks took 54% of the cores, and the node 7%.

Figures are CPU seconds for a GB, of runs made in turn. Both machines are virtual, with 32 cores. The *busy* one is a Zen 5 at a load of 30 to 150, where one build
varies by a tenth from run to run, and rates mean nothing. The *idle* one needs twice the time for the same work. Only figures in one table compare.

```sh
bench/ingest.py fast-tls roof --cores 4 --folder /dev/shm --bytes 8000000000    # add --shard 1022 for a large rank's
bench/ingest.py floor tls --folder /dev/shm
taskset -c 0-3 bench/ingest.py ranks-fast ranks-best --folder /dev/shm --data MESH
```

## The roofline, and where we stand

`bench/roof.cpp` does only what no node can avoid: the kernel's copies, the cipher and one checksum, over 2,000 connections. On loopback a sender also pays for
the other end's TCP and for waking it. Cairn's rows add the stand-in disk and a drained tenth. "Before" is b3b64c04.

| Busy, 4 cores | Node, in | Node, out | Sender | Reader |
|---|---|---|---|---|
| Roofline | 0.22, 0.24, 0.24 | 0.32, 0.31, 0.31 | 0.34, 0.36, 0.38 | 0.19, 0.20, 0.18 |
| Before | 0.59, 0.63, 0.65 | 0.61, 0.60, 0.63 | 0.52, 0.57, 0.56 | 0.31, 0.35, 0.36 |
| After | 0.55, 0.63, 0.55 | 0.54, 0.56, 0.59 | 0.48, 0.54, 0.48 | 0.30, 0.34, 0.35 |
| After, shards of 1,022 KiB in place of 494 | 0.47, 0.46, 0.44 | 0.44, 0.43, 0.43 | 0.43, 0.41, 0.41 | 0.24, 0.25, 0.24 |
| Aim | 0.45 | 0.5 | 1.4 of the roofline | |

The first and fourth rows ran a minute after the others, not in turn with them.

| Idle, medians of three | 4 cores: in | Out | Sender | 12 cores: GB/s in | Out | CPU in | Out |
|---|---|---|---|---|---|---|---|
| Roofline | 0.59 | 0.58 | 0.78 | 12.3 | 11.1 | 0.75 | 0.79 |
| Before | 0.99 | 0.97 | 1.04 | 8.1 | 8.0 | 1.28 | 1.31 |
| After (a6c596ad) | 0.92 | 0.86 | 0.99 | 8.1 | 8.2 | 1.30 | 1.22 |
| Before, 1,022 KiB | 0.87 | 0.84 | 0.94 | | | | |
| After, 1,022 KiB | 0.84 | 0.80 | 0.90 | 9.5 | 8.7 | 1.13 | 1.07 |

So the sender takes 1.3 to 1.4 of its roofline, as it nearly did before. **21 GB/s on 12 cores lie beyond that machine's roofline,** of which a node reaches 0.66 to 0.77.

2 GiB of random bytes into memory stalled for 0.47, 0.49 and 0.46 s, and before for 0.49, 0.47 and 0.48. Plain TCP and one write took 0.21 to 0.24.
That is **2.1 times, where the aim was 1.25** and [the roofline with TLS](node-ingest.md) is 1.5. It times the first version of new processes, with their handshakes and page faults.

## The node: each change by itself

| Change | Effect | |
|---|---|---|
| Seal 33 records for a system call in place of 8 | Idle, 12 cores, as a trial with 32: out 1.30, 1.35, 1.34 to 1.15, 1.20, 1.17; the sender 1.19 to 1.15. Busy: within the noise | Kept, as far as the socket says that it has room |
| Open records in steps that prefetch their place, and take steps of 3 KiB | The cipher alone, on cold memory: 0.104 to 0.082 to open, and 0.089 to 0.085 to seal. In a node, within the noise | Kept |
| No limit on `malloc`'s heaps, in place of eight | Idle: in 0.95, 0.99, 1.07 to 0.92, 0.89, 0.97 on 4 cores, and 1.26, 1.26, 1.31 to 1.20, 1.30, 1.16 on 12 | The limit stays, as it stops [a creep](creep.md), but is six more than the network threads |
| No limit, in place of that one | Busy, medians of five: 0.61 and 0.62 | So it costs nothing that we can see |
| Up to 32 network threads in place of 16 | Not timed: no machine had cores for them and their senders. 25 GB/s need 14 to 32 | Kept |
| Large shards gather while their file is synced | Busy: 4% in three runs, and -5% in five more | Taken back |
| Writes of 4 MiB; 16 threads for the disk; four times the bytes in flight | Idle: each within 4% | Not kept |
| Reads of 32 records, with a mark of 512 KiB; Cubic; no fast bins in `malloc` | Idle: none | Not kept |
| `SCHED_BATCH` for the disk's threads; huge pages for `malloc` | Idle, 4 cores: 8% each, but the runs that they followed were each series' first | Not kept. Those threads also serve cells, and each heap would take 2 MiB |

The first build guessed the socket's room from the last batch, so a paused reader could leave [512 KiB outside any budget](cost-of-a-byte-tested.md). The tables above are of that build.
Asking the kernel brings the bound back to 128 KiB at no cost that shows: out 0.59, 0.55, 0.57 against 0.62, 0.65, 0.53. But the nodes' peak in that test stayed at 82 to 85 MiB, against 70 to 84, so its rise is not explained.

## io_uring and zero-copy sends

Both were tried in the roofline program, where they have the most to gain. `cost-of-a-byte.patch` has them.

| Busy | The receiving node | The sending node |
|---|---|---|
| Plain sockets | 0.24, 0.27, 0.25 | 0.35, 0.38, 0.34 |
| A lasting receive on each socket, into a ring of 4 buffers | 0.26, 0.31, 0.29 | |
| Into 32 | 0.33, 0.32, 0.38 | |
| `MSG_ZEROCOPY` | 0.33, 0.35, 0.34 | 0.48, 0.52, 0.51 |

A ring's buffers take turns, so they leave the cache, and entering the kernel was never the cost. Loopback copies a zero-copy send after all, so **that trial says nothing about a real card.**
There it could save the copy and the clearing of pages, 7% of a sending node's time, but the cipher would have to write to cold memory.

## The rank

A rank of 8 MB of the mesh, eight to a core, with 16 nodes:

| Busy | A later version | A restart | Ratio |
|---|---|---|---|
| Modelled, before | 5.12, 5.03, 4.76 | 4.99, 4.33, 4.06 | 2.22 |
| **After** | **3.45, 3.16, 3.13** | 3.93, 4.12, 3.28 | 2.21 |
| Fast, before | 1.06, 1.13, 1.08 | 2.14, 3.65, 2.17 | 1.48 |
| After | 0.93, 1.00, 1.09 | 1.90, 2.28, 2.31 | 1.48 |

The restart's code has hardly changed, so its differences are presumably noise. The stored format is as it was. The modelled writer alone, as medians of nine:

| Each added to those above | Rayleigh-Taylor | Athena | Stored bytes |
|---|---|---|---|
| Before | 3.83 | 3.70 | |
| rANS multiplies by inverses, which vectors work out ahead | 3.60 | 3.48 | The same |
| Lengths and contexts by vectors, leaving two calls for each cell | 3.28 | 3.17 | The same |
| A table of each place's taps | 3.12 | 3.06 | The same |
| Half the samples for the fit | 3.25 | 2.76 | Up to 0.1% more. A quarter cost 0.23% |
| Narrow frames are made only if their samples come near | 2.42 | 2.86 | The same on all four data sets |
| In a later series: escapes are sought only where a guess is near | 2.62 to 2.43 | 2.79 to 2.69 | The same |

**A wide frame can now be larger than narrow ones would be.** Of 6,000 frames made to mislead, with ramps, periods and rounded values, 26 were by over 1% of their raw size, and the worst by 22%.
Subtracting the low bytes that are zero from the guess left 44, so frames with round values are always compared in full. Remembering who won the last frame was not built, as blocks of two kinds may take turns.

Two surprises. The two digests of borrowed memory were a quarter of such a rank's time, as OpenSSL 3.0 has no vector GHASH. With the cipher's library each takes 0.04 in place of 0.13, and so do those of `reuse`, `save` and `exec`.
And `std::ranges::copy` from constant bytes is a loop of its own in libstdc++ 12, not `memcpy`. Replacing it gained the fast codec 3 to 6%, in one run.

## What stands in the way

| Where | Its time |
|---|---|
| A node, in | The roofline's work 40%. Sending `go`, the reply and the drained tenth 15%. The disk's threads 16%, and switching to and from them 8%. Own code and `malloc` 19%, in which no function has 2%: each shard finds the caches emptied by the last |
| A rank, fast codec | `sendmsg`, the cipher, checksums and parity 37%. The codec 27%, a third of it reading `put`'s copy back from memory. That copy 6%. Waking for [a host's turns](many-ranks.md) 4%, which grows with the ranks on a core |
| A rank, modelled | The writer has no step above an eighth. The reader takes about 125 instructions a value, in one chain, so only a new format with several rows in flight would help |
| A restart, fast codec | Decoding is under a tenth. The rest is paid once for each process: setting up OpenSSL, its first handshakes, and the first touch of its memory |

So what is left for the node is fewer and larger shards, which a rank of 8 MB does not have.
