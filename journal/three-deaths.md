# Three deaths among many nodes

On [250 real hosts](where-the-time-goes.md) three nodes were killed under a version, and it never committed. This follows [the first work on deaths](dying-nodes.md).
Unless a figure says otherwise, it is from one machine of 32 cores at a load of 60 to 190, with capped links.

## Why three were too many

The logs named nodes 0, 83 and 187. **All three lie in placement group 25,** so its stripes of 11+2 had ten shards left. Four older versions were unreadable too. No rule can mend that with two parity shards.

| Nodes | 32 | 48 | 64 | 100 | 250 | 1,000 |
|---|---|---|---|---|---|---|
| Triples that share a group | 100% | 87% | 59% | 32% | 5.2% | 0.34% |
| Pairs | 100% | 100% | 100% | 100% | 61% | 22% |

The suspect had been shards that were left out. The logs cannot say whether any were, but that is a second way, and by the last row a likelier one: such a stripe is lost with any two of its nodes.

### Fewer triples

Groups that overlap more have fewer distinct triples. But then a slow node's few neighbours must take all its load. In `flight_test`'s model with 250 nodes, the stall over the sum of the speeds was, as a mean of four seeds:

| Groups | Triples that share one | None slow | 25 at a quarter | 50 |
|---|---|---|---|---|
| **Scattered, as before** | 5.2% | 1.04 | 1.08 | 1.29 |
| Any 16 neighbours | 1.0% | 1.02 | 1.39 | 2.16 |
| Within cells of 16 or 17 | 0.4% | 1.04 | 1.64 | 2.70 |

Every checkpoint would pay for a rare event, so the layout stays. [The patch](three-deaths-layouts.patch) has the trial.

| Other option | Verdict |
|---|---|
| Three parity shards for large clusters by default | A tenth more bytes in every version. It stays a setting, and the manual now gives the odds |
| Ranks keep settled segments until the verdict, and send lost shards again | Not built. It would save ranks of 8 MB, as in that run, but not the target's of 4 GB |

### Shards that were left out

Beside six starved nodes of 64, **3 to 9% of the stripes lacked a shard,** and beside six links at a tenth, 8 to 26%. Mostly, shards that were late by chance held all three spares.
Such a *guest* now goes to its own node after all, which frees its spare. That costs one more shard, and only where the stripe stands still.

| One run each | Before | After |
|---|---|---|
| Stripes that lack a shard, of 386 in each of three versions | 35, 29, 11 | 12, 6, 7 |
| The model's stall, with 50 of 250 nodes at a quarter | 1.29 | 1.19 |

Those that were looked at afterwards all lay in two groups that had four starved nodes or more. Placing them anew would end that, but voids the early index in every such version. It was not built.

## Two of 32

The goal of 1.3 was missed, and the guess was that some gatherers were dealt several segments. A trace showed six segments on six nodes. Four took 1.1 to 1.4 s, and two took 2.6: after a second's lull, the repair of older versions had filled their sources' links.

| Change | Why |
|---|---|
| Each node rebuilds the margin of its stripes as soon as two nodes of their group are down, at the ranks' priority | An earlier trial had dropped this, as 12 nodes' links are full anyway. Among more, few stripes need it, and detours go around their gatherers |
| Other repairs wait while the ranks keep storing | Beside slow nodes they had flooded the write's tail. With 48 nodes, 4 slow and 3 dead: 2.1 to 2.7 times the healthy stall without this, and 1.74 with it |
| A slot's stand-in does not count as failed, so it takes guests back | Then 1.30 with the same nodes, and 1.80 with others |
| The commit surveys only the groups that lack their margin | On 250 nodes those are about three. Not measured by itself |

`bench/dying_nodes.py` gave these stalls over the healthy one, with seeds 1 to 3. Where both are given, old and new ran in turn. The rows of 48 have `--nodes 48 --link 3e6 --megabytes 600 --ranks 144 --kill 3 --coordinator`.

| Deaths | Flags | 0c190bc | Now | Goal |
|---|---|---|---|---|
| One of 12 | `--kill 1` | 1.11, 1.09, 1.08 | 1.13, 1.06, 1.09 | 1.1 |
| The coordinator | and `--coordinator` | | 1.07, 1.05, 1.07 | 1.1 |
| Two of 12 | | | 1.62, 1.47, 1.38 | 1.8 |
| Three of 12 | `--kill 3 --parity 3` | | 1.71, 1.61 | 2.0 |
| Two of 32 | `--nodes 32 --link 4e6 --megabytes 500 --ranks 128` | 1.58, 1.42, 1.57 | **1.23, 1.12, 1.10** | 1.3 |
| Three of 48, beside four slow links | `--sharing 2 --slower 4` | 2.82, 2.51, 1.73 | 1.47, 1.63, 1.55 | 1.3, **missed** |
| Three of 48 | `--sharing 2` | | 1.51, 1.41, 1.40 | 1.3, **missed** |

That build was daa41d16. By 6a7b3094, spares were kept for a stripe's last shards, nodes' windows were wider, and a new coordinator started the early repair too. It was no better:

| Deaths | Stall over the healthy one |
|---|---|
| Two of 32 | **1.79,** 1.25, 1.12. The first had a commit of 3.7 s, which is not explained; a traced run with its seed gave 1.10 |
| Three of 48 | 1.34, 1.57, 1.66 |
| Beside four slow links | 1.30, 1.57, 2.28 |
| With `--at 0.85` | 2.06 |
| All in one group (`--sharing 3`); and with `--parity 3` | 1.65; 2.22. Both committed |

What stands in the way among 48 is a commit of mostly 2 to 3 s, and up to 6, where one segment takes 1.4 s of a link. The guess is that the early repair, which starts late after a failover, is cancelled unfinished when the commit's begins. That was not traced.
Three of 48 thin about a fifth of the groups, and three of 250 about a hundredth. Nothing here ran on real hosts.

## A node that does not answer

One weak node had failed 634 shares of a repair. It now counts as down for that share, and is not asked again. The share fails only if a segment then lacks its margin, and a version's next repair goes to other gatherers.
In a trial, one node of 12 dropped the packets of five others, and another was wiped. The wiped one was full again after 5.1, 1.3 and 1.2 s, with one failed share in all. Before, it took 11.9 and 12.0 s, with 12 and 13; in a third run the first node was called down.

## Room

| Bug | Cause | Rule |
|---|---|---|
| Four ranks filled 20 nodes unevenly | They wrote the whole buffer before its fill was reported | Ranks that are fewer than the groups even out their own bytes. Beyond 64 nodes that would cost too many connections, and the reports keep up |
| Two pauses aborted a version with three parity shards | The second node that was away narrowed 7+3 to 6+3, and the first one's shards took detours. So ten nodes filled 26% too fast | Nodes that are away count as spares, and in a tight buffer one of them keeps its slot. That was not enough if both were down from the start: by our count the ten then needed 1.044 of their room, and may take 1.042. It failed 2 of 4 runs. So with a wider margin and two nodes down, the buffer counts as tight at half the fill |

Each bug's script then passed four times of four.

## The simulator

Its writers now run the real `Placer` and `Flight`, and its repair the real seating and choice of gaps. 400 seeds make about 4,900 detours and 70 repairs onto spares. 4,000 seeds passed, and 1,000 more once its nodes reported their open shards, which the early repair needs.

A second reader (a model) went through its oracle's last changes.

| Check | Finding |
|---|---|
| A loss was excused after two blows | That allowed more than the promise for three parity shards. It now takes three |
| The margin and a busy node's patience | They came from the product's own functions, so a flaw would have moved both. They are now the manual's numbers |
| A version's parity | Nothing compared it with the setting. Now it is |
| A holder counts for 1 to 2 s after its last word | The commit is stricter, as it asks afresh. Only a unit test checks that |

No bug was planted in the new paths.

## A tester's trial of the spares' rule, the early pass and the warm-up

A tester (a model) who had not written them read them, and ran the following.

| Trial | Result |
|---|---|
| One more crawling node than spares, in `flight_test`'s model | **No shard took a detour, and 32 segments had not settled after 120 s.** A stripe that has long stood still now gives its spares away, and they take under 10 s |
| Three of 12 links that crawl from the start (`bench/sick_node.py --steps stall --sick 3 --at 0 --ranks 32 --megabytes 200`), where 3 s is healthy | 21.9 and 4.4 s before that rule, 4.4 and 16.0 with it, and 5.7 and 4.1 when mended |
| Three disks that hang instead | 11 s at best, and mostly until they were cured after 25 s, in all three builds. So it was with crawling links from 35% on, for 28 s or more. **Open,** and not traced |
| Six new seeds of `test_detour_faults.py` | No loss. Seed 203 stops in the test itself, which gives a successor's successor the same address |
| 28 jobs of three Python ranks that exit, close, fork or meet again during the warm-up, or whose nodes die, restart or pause | No crash, no socket left open, and all bytes right |

The tests that changed with them are as strict as before. The rule for effort was only read, and nothing ran under a sanitizer or on separate hosts.

## A probe that locked in step

With the largest cluster's timers, one seed in 500 failed with "the buffer does not fill", on 0c190bc too. The scenario's probes gave up after 4 s, just as the last one's claim lapsed, and so each left a claim for the next.
Their wait now grows with those timers, as the claim's does. The stage's own limit is unchanged.
