# A restart that follows the sum of the nodes

On 32 real nodes a restart took 5.2 s where plain TCP needs 3.6, and 6.3 to 8.4 s beside three nodes that lacked three quarters of their CPU. The goals were 1.0 of the floor, and 1.2 of a healthy restart. On one machine's links the second is [now met](#one-price-for-each-read). The sections before that one describe the first design.

## The roofline

Three of 32 nodes at a quarter leave 0.93 of the sum, so 1.08 is the least. That needs 70% of their shards rebuilt from others. A rank that wants a whole segment pays nothing for that, but one that wants m of its k shards pays k − m more.
Where three ranks restart from four ranks' one or two segments each, m is about 0.7 k, and the cheapest choice adds an estimated 13% of bytes. That gives 1.21. A stripe with all three weak nodes must also get one shard from them, and 6% of the stripes are such on average.

## The benchmark

`bench/hard_restarts.py --link 16e6 --megabytes 1600 --ranks 192` has 32 nodes, and eight hosts with 144 restarting ranks. Three links fall to a quarter at the last commit, so nothing is learned before. The stored bytes need 3.13 s, or 3.36 with the slow links, and headers add 5%.

A starved node on a capped link shows nothing, as its kernel keeps the link full: 3.88 s against 4.05. With `--link 0 --nodes 16 --node-cores 1 --hosts 4 --host-cores 4 --weak 2 --megabytes 8000 --ranks 512`, two starved nodes took the old code from 2.08 s to 2.80 and 2.96.
Of that loss, 0.5 to 0.7 s was the meeting, whose three round trips each wait for the ranks whose contact is starved.

## Where the time went

Each fetch logged its requests, races and probes.

| Cause | Seen |
|---|---|
| A race began only when all sound nodes had sent everything | The first came 3 s into a restart that needs 3.4. Until then the weak nodes had served reads at random, and mostly the cheap ones |
| Only a window's first fetch raced, and none if three nodes were late | By reading. Three weak nodes looked like a full link of the reader's |
| Three weak nodes served one stripe at the same time | Their lines had the same order, so two of three shards were in vain |
| A request could not be withdrawn | A reply gave up its turn after 200 ms, so by the code a slow link grants its whole line. And bytes in a socket lengthen no round trip, so a weak node's sockets grew from 0.2 to 1.3 MB in 3.5 s |
| The last data shard was asked for without its padding | It then had to be fetched again to rebuild another |

## Each change

These are single runs on a machine whose load was 50 to 180, with the weak nodes drawn anew, so they show only large effects. Each row adds to the one before. The first three had half the rate and bytes.

| | Healthy, s | Slow links, s |
|---|---|---|
| Before | 4.05 | 10.5 |
| Races wait at a node until it has time; all fetches of a window race | 4.2, 4.2 | 8.9, 11.8, 8.4 |
| Dear reads are sent first; of several late shards only one is kept | 3.8 | 9.1, 10.8, 11.7 |
| A reply that moves keeps its turn for 1 s | | 7.1, 9.0 |
| **The map has each node's wait, and readers leave long lines** | 3.9 | 6.9, 6.1; on other nodes and after earlier restarts 7.3, 9.8, 9.9 |
| A window grows only to what its link carries in 250 ms | 4.1 | 7.3, 6.5, 7.9, on those same nodes |

| All together, on the same weak nodes | Healthy, s | Slow links, s | Bytes sent over those stored |
|---|---|---|---|
| 035c2f6b, on an idle machine beside a second such cluster | 3.97 | 10.26, 9.38 | 1.07; 1.33, 1.29 |
| 38be40db, on a busy one, at real-time priority | 3.74 | 5.56, 6.22 | 1.12; 1.24, 1.26 |

So slow links cost 1.5 to 1.7 of a healthy restart, where they cost 2.5. A healthy one sends 5% more bytes, on links that are idle by then. `bench/job.sh` on capped links restarted in 2.90 s against 3.4, but its ratio had also risen from 1.8 to 2.2.

The wrong guess was that better races would be enough. They cannot, since a race is cheap only once the other nodes are idle, and by then the weak ones have spent their time on the wrong reads. Only a node knows early how long its line is.

| Ways to tell readers | Verdict, by reasoning |
|---|---|
| Ask for all k + 2 shards, and withdraw the last | An idle cluster sends all of them, and a part of a segment costs the whole |
| The node sheds reads from its line | It must know its peers' waits, and a refusal sends the reader to the shard's spares |
| In the pulses of a waiting connection | They thin out with the number who wait, and do not pass a host's proxy |
| **In the map** | Waiting readers ask for it anyway. It is up to half a second old |

The first such build left sound nodes: one that reported 100 ms before the others looked far slower than their zeros. So a wait counts only once its line has lasted 350 ms, and a later map may undo a choice.
A node's wait leaves out what two clients have beyond the third, as they may be paused. So with one or two hosts of readers only races act.

A race still begins with one byte, which must come in 20 ms, since no node sees the reader's own link. A price in bytes made a race for 30 late bytes wait for minutes, so it is the number of requests.

## One price for each read

That design had three remedies, and readers guessed from a wait in the map which reads to take from a node, by chance and with four constants.
But a weak node can serve only a quarter of its line, and the best quarter is plain: the reads that cost most to rebuild. So each read now carries that cost as its `precedence`, and **a node sends a host's dearest reads first.**
Stand-ins cost nothing to do without, so they wait until a node has time. A shard that parity cannot replace has the highest precedence. A read gains one for each that passes it, so none starves.

The order is kept where a reply waits for its turn on the link, which is the last moment. A line before the disk would need a limit of its own, which paused ranks could fill.

Each request was logged again. These are single runs at a load of 40 to 150, less the meeting, where a healthy restart took 3.5 to 3.8 s, and once 4.3. Each row adds to the one before.

| | Slow links, s | What the trace showed then |
|---|---|---|
| Before | 5.3, 5.8 | |
| The order, and no use of the map | 5.8, 6.2 | The weak nodes delivered half of what their links carry. An earlier restart had left their windows wide, so the first to come got all turns, and each took over a second. Reads through the host's sharer had lost their precedence |
| A window starts small after an idle second, and shared reads go first | 5.8, 5.8 | Sound nodes were done a second before the end. The rest was stripes with all three weak nodes |
| A race hurries one of three late shards | 5.8, 5.1 | Too late: cheap reads come last at every node, so a reader learns who is slow only at the end |
| Whole segments leave a line that is twice the usual one, and a third such shard is hurried | 4.9, 5.0 | The last reads waited at weak **spares.** One shard in seven had taken a detour, and its reader judged the slot's node |
| A reader follows its shard to the spare | 4.5, 4.2 | |

**The wrong guess was that the order would make the map's wait needless.** In a fluid it does, but not for a stripe with more weak nodes than parity. So the wait stays, as the one cost of a node, and is used only where leaving is free.
`long_lines` with its chances and prices is gone, and so is the rule that kept one of several late shards.

| An idle machine, three runs in turn | Healthy, s | Slow links, s | Over healthy | Bytes sent over those stored |
|---|---|---|---|---|
| 0c190bc0 | 3.70, 3.92, 3.81 | 5.64, 5.91, 5.51 | 1.52, 1.51, 1.45 | 1.10 to 1.13; 1.20 to 1.25 |
| With these changes | 3.66, 3.69, 3.71 | 4.45, 4.22, 4.19 | **1.22, 1.14, 1.13** | 1.08 to 1.09; 1.11 to 1.12 |

That is under the 1.21 estimated above because a healthy restart is itself 1.17 of the bare bytes. All six runs had the same three weak nodes.

**Large segments** were read in ranges of 8 MiB, for which parity is never free. With `--ranks 8 --hosts 4`, whole segments cut the bytes beside slow links from 1.25 to 1.13, though not the time (5.6 and 5.7 s, once each), as six readers do not fill the links.
They made a lone reader slower, 0.66 to 0.74 s against 0.56 to 0.62. So a segment is read whole only if one of its nodes is down, slow or has a line. Ranges of 3 MiB gained that reader nothing (0.60 to 0.61 against 0.58 to 0.68).

## Left

- **The meeting** took 2.1 s of 11.8 on 250 real hosts. Nothing here shortens it, and none of this has run on real hosts.
- The order acts at the link. A node that lacks CPU or disk keeps no line there, and only the map's wait and the races help it. A host's proxy passes reads on as they came.
- One restart of `bench/shifting_nodes.py` once took 11.7 s with no slow link. Four more took 5.7 to 6.0 s, so its cause is still unknown.
- The index does not say where a detour ended, so such a shard costs a round trip and three more requests.
