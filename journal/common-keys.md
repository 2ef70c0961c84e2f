# Keys that every rank wants

Real restarts have each rank read the same header, box list and tables. A node sent the first 32 readers of a shard their own copies, and the rest went to their contacts, each of which fetched the whole range and sent it once for each rank.

## The roofline

Let each of H hosts have R ranks with b bytes each, and let all also read the same s bytes. Once for each host, that adds s to a link that carries R b.

| The common bytes are 5% of | Least time, over a restart without them |
|---|---|
| A rank's | 1 + 0.05 / R on the links, and 1.05 for a rank's decoding |
| The version's | 1 + 0.05 H: 1.3 holds only up to six hosts. Each rank would also hold 5% of the version |

So the goal of 1.3 is for the first. The danger there is not the sum but the place: s lies on the 11 nodes of one writer, which would each send s / 11 for every rank.

## The options

| Option | Verdict, by reasoning |
|---|---|
| Share whole ranges of frames through a node, as before | A range of 7 MB is stored and forwarded at each hop, on one link, and each load holds a thread |
| Memory that a host's ranks share | It saves a copy, but needs rules for a holder that is killed or paused, and for containers |
| All reads through one process of the host | One thread would copy every byte of the restart |
| **Share single reads of shards, once they prove common** | The hops overlap, parity and withdrawals work as ever, and one class without threads serves in a node and in a rank |

A node sends a team two copies of a large read, or up to 32 of a small one, and then none. The rank turns to its host's node, or else to the rank that first took the host's socket for that version.
Those get twice the square root of the number of nodes in copies. Further hosts go to as many relays as that root, which differ for each shard. With 1,000 nodes and hosts, a holder sends about 96 copies and a relay 30.

A refusal costs a node a handshake, as the bytes would. So with 64 ranks or more, a rank's first 32 short reads go to the sharer unasked. Ranks that opened a version each by itself get 32 copies first,
and their small reads go to a node, so that no analyst waits for another's process.

A node checks a shared read's rights like any other's, before it looks in its memory. A rank's socket is named and proved by the user and the credential. Every reader checks the frames, and after any failure asks the holders itself.

## Figures

`bench/hard_restarts.py --link 16e6 --megabytes 1600 --ranks 192`: 144 ranks on eight hosts without nodes read 11 MB each, and then also the same 550 kB. These are single runs.

| | Without, s | With, s | Bytes sent over those stored |
|---|---|---|---|
| 035c2f6b, on an idle machine | 3.97 | 6.01 | 1.07; 1.34 |
| 38be40db, on a busy one, at real-time priority | 3.74 | 3.89 | 1.12; 1.14 |

## Left

- A sharer remembers 16 to 24 MB for 5 s. A rank that comes later than that, as in a crowded host's later turns, causes another copy.
- A paused rank that shares costs its host 5 s. If it exits, the others each fetch their own.
- Evicted bytes and index pages come once for each node, and so once for each rank on a host that has none.

## A tester

A tester (a model) who had not written it ran eight seeded restarts on 6 to 18 nodes, with 5 to 24 ranks and 3 kB to 30 MB in common. As each began, one or three ranks were paused for 3 s, and a node for 4.
All ended within 4.8 s with no wrong byte, as did the restarts from the archive that followed. It did not check whether a paused rank was the one that shared. It only read the check of credentials, and tried neither hosts with nodes nor slow links.
