# A weak host's own ranks

**This rule is not in the product.** It gained on 32 hosts, but [on 250](where-the-time-goes.md#the-release) later stalls had a median of 15.8 s with it and 10.1 without. On one disk they were a tenth longer.
It was better on one machine's capped links: a first stall of 3.01 s in place of 3.18, and 0.69 of SCR's stall in place of 0.81. Many hosts are the target, so those gave way.
[The old rule](effort.md) is back, and [the patch](weak-hosts.patch) has this one. The rest of this page describes the patch.

## The problem

On [250 hosts](where-the-time-goes.md), one to three that lost two thirds of their CPU time set the stall, and did not compress less. And a first version took the fast codec while 40% of the cores were idle.
[The old rule](effort.md) compared the codecs' times with the sending's. A rank of 8 MB has one segment, and all 128 of a host had compressed theirs before any knew what the sending takes. Nor could it tell slow links from full cores.

## The rule

**A writer compresses hard once it has waited for the links while its cores had time to spare. It stops when the links catch up, or a wait finds the cores full.**

- *Spare* means idle for over 4% of the wait, by `/proc/stat`, after taking off a quarter of the stolen time and all periods in which a quota ran out.
- The links have *caught up* once fewer than half of the segments that fit in memory are on their way.
- A crowded rank's [turn](many-ranks.md#how-to-start-ranks-in-turn) now lasts until its first segment could be read back, and a core has four turns in place of two. So later ranks wait before they compress, and that wait is their evidence.
  All hosts then keep one pace, and each spends on the codec what it has left at that pace. The turn does not wait for the last two shards, or one slow node would delay each wave of ranks.
- A Store starts hard, since slow links show only when its memory is full. A first segment is fast, unless the job has more ranks than nodes.
- A drain that is behind still gets the hard codec, as long as that keeps ahead of the rank's part of its rate.

The three levels, their guessed and measured costs, the threefold count of a wait for a core, and the two rates of forgetting are gone.

| Rejected, by argument | Why |
|---|---|
| Idle time alone, with turns as they were | The cores are full until all ranks have compressed, whatever the codec |
| The host's backlog alone | A weak host's backlog comes from its own cores, and would ask for more work |
| The packer's wall time over its CPU time | Sound hosts do best with their cores 90% full, where it is already 2 |
| Waits earn a balance that the codec spends | It takes eight times the wait to come within 5% where the two cross. One slow sync would then cost seconds |

## On one idle machine

32 cores and the mesh. Each cell is one job of `bench/job.sh`, with its three stalls in seconds. This was an early build, whose turns ended after 1 s.

| The limit | Before, `auto` | After, `auto` | `fast` | `best` |
|---|---|---|---|---|
| Links (`LINK=25000000 BYTES=2GB`) | 3.18, 3.14, 3.12 | 3.05, 3.11, 3.13 | | 3.06, 3.16, 3.12 |
| Cores, with disks in memory | 0.89, 0.96, 1.36 | 0.71, 0.65, 0.65 | 0.67, 0.66, 0.62 | |
| Again | 0.83, 0.76, 0.77 | 0.81, 0.75, 0.71 | 0.76, 0.71, 0.74 | |
| One disk | 1.03, 1.33, 1.10 | 1.16, 1.14, 1.19 | 1.22, 1.33, 8.95 | |
| Again | 1.32, 1.40, 1.49 | 1.17, 1.26, 1.29 | 1.37, 1.55, 9.45 | |
| Six cores for all, and 1 GB | 1.01, 0.72, 0.74 | **0.93**, 0.63, 0.56 | 0.70, 0.59, 0.58 | |
| Again | 0.83, 0.67, 0.63 | **0.95**, 0.69, **0.76** | 0.85, 0.70, 0.62 | |
| `bench/weak_host.sh`, with `RANK_MB=6 LINK=100000000` | 3.92, 3.13 | 2.69, 2.56 | 3.73, 3.67 | 3.44, 3.06; before, 2.51, 2.64 |
| The same with `WEAK=0.66` | 3.90, 4.48 | **4.24**, 3.78 | 3.83, 3.86 | |

The hard start costs 0.05 s on 32 cores, and up to 0.23 on six. With a fast first segment for all, the first row took 3.23 to 3.29. The aim of 2.9 s there is still missed: it is not a matter of the codec. The 9 s with `fast` on one disk were not traced.

## On 32 real hosts

**The questions, written before the run.** One machine has no stolen time, and its links cost almost no CPU. So it cannot say:

1. Do hosts whose links use their own cores choose the better codec under the new rule, from the first version on?
2. Do turns that last until a segment is stored starve the links there, and how many should a core have?
3. How near does a host that loses two thirds of its cores come to its CPU time with the fast codec, and where does that time go?

The hosts were [as before](where-the-time-goes.md#method), and their processors differ. The median one lost 11% of its time, and a few up to 54%. *Two weak* means that a program of higher priority took 66% of two hosts' cores, from about the second version on.
Each row is one job, and the weakest hosts change by the minute.

| Seconds | First stall | Later ones | A median host's ranks: CPU in those | The slower weak host's |
|---|---|---|---|---|
| Before | 6.3 | 5.9, 4.8, 5.4 | 5.3 to 8.9 | |
| Again | 5.0 | 6.3, 4.6, 4.5 | 5.3 to 8.4 | |
| The rule, with turns that end after 1 s | 6.1 | 4.7, 4.4, 4.4 | 4.2 to 4.4 | |
| **After 5 s** | 5.5 | **4.4, 4.4, 4.4** | 4.2 to 4.4 | |
| Two weak: before | | 12.2, 10.7, 8.9 | 6.0 to 8.8 | 4.1 to 6.7 |
| The rule, with turns that end after 1 s | | 10.0, 10.6, 11.9 | 4.8 to 5.5 | 4.0 to 4.6 |
| **After 5 s** | | **9.1, 7.4, 8.3** | 4.4 to 4.9 | 3.0 to 3.8 |
| The same, with two turns for a core | | 8.2, 7.9, 7.6 | 5.5 to 6.0 | 3.2 to 3.4 |
| Links capped at 100 MB/s: before | 9.4 | 8.2 | 9.0 | |
| Before, with `best` | 8.3 | 8.3 | 7.9 | |
| The rule, with turns that end after 1 s | 9.8 | 9.3 | 8.1 | |
| **After 5 s** | 9.4 | **9.8, 8.5** | 8.0 to 8.1 | |

Weak hosts now take the fast codec throughout, and hosts that lost 45 to 54% finished later versions at most about a second after the median one. **But the codec alone gained nothing on the two weak hosts,** where the old rule also came to it after a version or two.
The gain there is the long turn's: with short ones, about 80 segments were on their way for seconds each, and waiting costs CPU.

**On capped links the aim of 5% is missed, and later stalls got worse.** Nine tenths of the hosts finished a first version after 7.7 s in place of 9.2. But the last ones had lost 20 to 34% of their time, took the fast codec with 13 to 18% of idle time, and so had half as many bytes again for their own link.
These runs took off half of the stolen time. Hosts that lost half were idle for only 11 to 14%, so a quarter still parts the two. **That weight has not itself run on real hosts.**

**A cost:** with no weak host, a cell's median during a checkpoint rose from 29 and 32 ms to 73 and 76. Its p99 was 277 and 389 before, and 339 and 362 after. The likely cause is that the links now carry more bytes in less time.

| Also tried, one job each | Later stalls, s | |
|---|---|---|
| All of the stolen time taken off | 6.1 | Sound hosts left 16% idle |
| The same, with 10% less asked for | 5.3, 5.1 | For a sound host, that is about the rule as it stands |
| Turns that wait for all shards | 5.6, 5.8 | No gain |
| Eight turns for a core | | Void, as below |

**Wrong guesses.** A turn used to end when its packer had not run for 20 ms. On full cores that is common, and all 128 ranks had a turn within a second. It now ends only if the packer has nothing to do.
And two trials seemed to show that the rule chose the hard codec on weak hosts, for stalls of 12.3 s. Their buffer was a third full, so that was the drain's rule, which heeds no cores.

## A weak host's roofline

The slower weak host had about one core left, and it was idle for 3 to 5% of the time. So its stall is its CPU time: 10 s for a GB with short turns, and 7 with long ones.
The shares are from one profile of that whole host with short turns. The seconds are from one of 64 ranks on two Zen 5 cores of the busy machine, with the fast codec and nodes elsewhere.

| Part | Share of the real host | A rank's CPU s for a GB |
|---|---|---|
| The tunnel, and the kernel's workers | 39% | |
| Network threads in the kernel: TCP, and waking. On the host, with the node's | 16% | 0.45 |
| Their own code, `malloc` and clocks | 12% | 0.26 |
| The cipher | 7% | 0.11 |
| The codec | 5% | 0.27 |
| Copies | 4% | 0.17 |
| Checksums and parity | 3% | 0.10 |
| The ranks' other threads; here, turns and `/proc/stat` alone | 9% | 0.04 |
| The node's other threads | 5% | |

Nothing spins. The node as a whole took 0.9 to 1.5 s, and 0.09 s a second while it stored next to nothing, as the home of 128 ranks.
So the codec is a twentieth of such a host, and parity a hundredth: leaving it to the nodes would save mainly its bytes. Compressing in the put would save a copy, about 2%, and was not built.

## What stands in the way

| Gap | Measured | Next |
|---|---|---|
| A weak host's messages | Over a quarter of its time is in network threads, for 2,000 shards of 300 kB | Fewer and larger shards, as from one agent for each host |
| Ranks that give up their place in the line | A waiter watches one turn at a time, and goes on after 2 s without an end. By their starting times, a fifth did so on slow hosts | Let it see all ends |
| A drain that is behind | Weak hosts then compress hard too: 12.3 s in place of 7 to 9 | Spare the hosts that others wait for |
| Long round trips | In the unit tests' model, those of 30 to 220 ms cost a large rank up to 17% over `fast` | |
| Quotas | A real one's counters are found, but no stall was timed under one | |
