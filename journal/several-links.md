# Several links

## The problem

A node had one address, so a host with four network cards used one, and died with it. Sites wire their cards in two ways: a subnet for each rail, or one subnet with routing by source address.
A slow management card usually lies beside them, and the host's name resolves to that one, which is what `cairn job` took. Login hosts have fewer cards than nodes, and a job has no root.

## Options

| Option | Outcome |
|---|---|
| Bonding | Needs root and the switches' consent, and on InfiniBand gives only a reserve. It still works, as one card |
| Multipath TCP | Not built. It was switched off on the test machine (`net.mptcp.enabled = 0`), Linux 4.18 as released lacks it, and further subflows need root to name each host's endpoints. Every connection would have one on each rail, also those of 32,000 small ranks |
| A stream of our own below TLS, which resumes on another socket | Not built. No caller would notice a failure, but every byte would be copied once more, on the very hosts with the highest rates |
| A node tells its cards in the handshake | Not built. No setting would be needed, but every first connection would take the first rail, and a new client would find nobody once that rail is down |
| The address lists the cards, and a channel chooses among paths | Chosen. The wire protocol, TLS and all callers stay as they are |

## The rules

- **Paths** (`net/paths`). Each of the server's addresses is paired with this host's cards in its subnet, or left to the routes. Paths of at least half the best speed, and among those the direct ones, are used. The others are reserves.
  At half the speed, an equal share takes as long as everything on the faster card. A driver's word is all that a small rank can know, as it ends before it could measure.
  Only the source address is bound. Binding to the device would need no routing rules, but under Linux's default ARP a reply may come in through the other card, and would be reset.
- **One connection, until a channel earns more.** A process starts at a random path and takes each next node by the next. A bulk channel that has moved 4 MiB without a pause gets a connection on each path, and each call takes that with the fewest outstanding.
- **A dead path loses a race** (`net/race`). After 150 ms of silence a connection dials its own path, and 30 ms later the next. A busy or paused server's kernel answers on both, so this needs no guess about load.
  If the other wins, new messages go there at once, which is harmless if it was wrong. The old connection is closed if its dial is still unanswered 300 ms later, and its bulk calls are repeated. Small calls fail, as after any break, since some are not safe to repeat.
- **A dead path is dialled every second** while its channel is in use, and channels return to it.
- **Each card of a node has its own windows.** They share the disk's backlog.

## Figures

`bench/links.py --link 25e6 --versions 1`: six nodes, TLS, cards of 25 MB/s in network namespaces, and a management card of a tenth of that. One card and two were run in turn, on a busy machine.
The share is half the median with one card, over that with two. One card carries a lone writer's bytes at 0.95 of its cap.

| Seconds | One card | Two | Share |
|---|---|---|---|
| One rank, `--bytes 200MB`: stall | 12.7, 12.6, 12.6 | 6.4, 6.3, 6.5 | 0.99 |
| Restart | 9.0, 9.0, 9.5 | 4.8, 4.8, 4.6 | 0.94 |
| The same with `--one-subnet`: stall | 12.6, 12.6, 12.6 | 6.3, 7.5, 6.4 | 0.99 |
| Restart | 9.7, 8.8, 9.4 | 4.9, 5.0, 4.6 | 0.96 |
| `--clients 12 --bytes 1200MB`, where the nodes' links bind: stall | 12.9, 12.9, 12.9 | 6.7, 6.6, 7.0 | 0.96 |
| Restart | 10.0, 10.0, 10.3 | 4.7, 4.9, 5.1 | 1.03 |
| `--job --ranks 2 --bytes 900MB`: stall | 11.7, 12.1, 9.6, 11.1, 12.6, 12.1 | 6.0, 6.0, 5.3, 5.9, 6.1, 5.1 | 1.00 |
| Restart, beside the drain | 8.2, 8.8, 7.7, 9.3, 10.3, 8.1 | 5.1, 4.0, 5.6, 4.8, 4.2, 4.4 | 0.93 |

The last row is noisy: its first three runs alone gave 0.80. In single runs, four cards gave 0.96 for a write and 0.83 for a restart, and the management card carried at most 1 MB beside two cards.
128 ranks of 2 MB made 857 connections with one card and 857 with two, and put 388 MB on each.

A link that fails for 3 s in a stall of 6.3 s makes it 8.3 s if it is the writer's, of which 1.5 s is the lost capacity, and 6.7 s if it is the coordinator's. The next stall is 6.3 or 6.4 s again.

## What went wrong

- **One window for both cards.** We expected it to do. It grows until every transfer sees a queue, so one link overflowed while the other ran dry. With 12 clients, in turn: stalls of 7.0 and 7.1 s against 6.6 and 6.7 with a window for each card, and restarts of 5.3 and 5.2 against 4.7 twice. Under `cairn job` it was no gain: restarts took 3.9 and 4.0 s with one window, and 4.3 and 4.6 with two.
- **The coordinator was replaced in 16 of 36 failures of one of its links.** We blamed the timers, and shortened them. A trace showed that heartbeats had moved within 250 ms, and that the election came when the link *returned*: it delivered the old connection's last heartbeat, and then its end, which means a death.
  Discarding what the socket holds left 4 of 36, all after a lost carrier, probably because packets then wait for ARP outside the socket. Now a server also never goes back to a peer's older connection, and 1 of 36 remains, whose cause is not known.
- **A rail with a wrong MTU wins every race,** and a tester (a model) hung a checkpoint with one. Now a connection that stays stuck while the server shakes hands on another path is closed, and its path rests for 4 s, and four times as long each time. Without that witness, a paused node would send everyone to the management card.
- **A flapping link rested up to 16 s,** which kept a client with one fast card on its management card. It is 4 s now.

## Limits

- A slow card whose driver reports the others' speed, or none, gets an equal share of small ranks. So does a node's slow card in the fast ones' subnet, if it is listed.
- Below 4 MiB between one rank and one node, the spread is by chance. Twelve ranks with 6 MB for each node reached 0.63 to 0.92.
- Each new process finds a dead path for itself, which costs it 30 ms for each node, or 120 before a reserve, and about a second if the path only drops large packets.
- Nothing has run on real cards, with IPv6 rails, or on more than 18 hosts.
