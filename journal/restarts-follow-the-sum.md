# A restart that follows the sum of the nodes

On 32 real nodes a restart took 5.2 s where plain TCP needs 3.6, and 6.3 to 8.4 s beside three nodes that lacked three quarters of their CPU. The goals were 1.0 of the floor, and 1.2 of a healthy restart. **The second is missed.**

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

## Left

- **The meeting** took 1.6 s of 5.5 on 16 real hosts, and 2 to 3 of 7 to 10 on 32 with weak ones. Nothing here shortens it.
- The first 0.7 s of a weak node go to reads that parity would have replaced, and reads of under half a segment stay with it until the races.
- No constant was tuned, and the changes were not timed apart on an idle machine.
