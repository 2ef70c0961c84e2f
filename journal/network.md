# The network: what a received gigabyte costs, and how a dead peer is told from a busy one

A node must take 6.9 GB/s from thousands of connections and still have cores for its disk. The aim was well
under 0.3 core-seconds a GB received.

All figures come from a throwaway pair of processes on loopback, two network threads each, on a busy 32-core
AMD EPYC virtual machine. The cost is the receiver's user and system time from `getrusage`. Each cell gives
two runs. Loopback does much of the receiver's TCP work on the sender's core, so a real card will differ.

## Page faults cost more than the copy

Bodies are read straight into their `Buffer`, so the kernel's copy should have been the whole cost. The first
measurement was 1.2 core-seconds a GB with 246,000 faults a GB: every page of every body was fresh.

Core-seconds a GB, with 16 connections and 64 calls in flight. Another thread frees the bodies in groups, as
a disk's syncs would.

| Bodies | Freed | `aligned_alloc` | 32 MiB of spares | 64 MiB | 128 MiB |
|---|---|---|---|---|---|
| 512 KiB | at once | 1.18, 1.05 | 0.18, 0.20 | 0.20, 0.33 | 0.21, 0.21 |
| 512 KiB | 32 together | 1.54, 1.43 | 0.27, 0.28 | 0.25, 0.28 | 0.28, 0.23 |
| 512 KiB | 200 together | 1.31, 1.35 | 0.64, 0.61 | 0.45, 0.49 | 0.25, 0.38 |
| 300 to 600 kB | 32 together | 0.42, 0.42 | 0.24, 0.26 | 0.25, 0.31 | 0.22, 0.29 |

`Buffer::allocate` keeps 64 MiB of spares. More helps only when over 64 MiB is freed at once, and the same
code runs inside simulations that need their memory. Spares are freed whenever none fits, so the peak rose by
at most 14 MB in these runs. Tuning glibc's thresholds was not tried: a library must not change its host's
allocator.

The surprise was that equal sizes were malloc's worst case, three times worse than mixed ones. A test with
only mixed sizes would have hidden most of the problem.

## Slow senders wake the receiver too often

Real writers send 50 to 80 MB/s each, so a body arrives in many small steps. While the rest of a large message
is due, the socket now gets `SO_RCVLOWAT` of up to 256 KiB. Core-seconds a GB, with 512 KiB bodies, an MTU of
1500, and senders paced by `SO_MAX_PACING_RATE`:

| Senders | Without the mark | With it |
|---|---|---|
| 16, unpaced | 0.31, 0.34 | 0.28, 0.28 |
| 32 at 50 MB/s | 0.55, 0.59 | 0.46, 0.51 |
| 100 at 10 MB/s | 0.72, 0.73 | 0.50, 0.50 |

The mark hides a trickle, which would look like a stalled peer, so a half-received message is also read on
every tick. With paced senders the aim of 0.3 is not met; what remains has not been profiled.

## Idle connections

Asio is asked only whether a socket is ready. A read goes to the gap in the current message and then to 4 KiB
on the stack, so no connection owns a read buffer. One 100 ms tick for each thread visits only the connections
that have something under way, and stops when there are none. The price is that a timeout is up to 100 ms late.

| Measure | One run |
|---|---|
| 8,000 connections made, authenticated and called once | 0.67 s |
| The server's resident memory for each, the kernel's apart | 1.7 kB |
| The server's wake-ups in 2 s with all of them idle | 1, the measuring thread's own |
| Calls without a body, 256 in flight | 395,000 a second, 3.4 µs of the server's CPU each |

## Silence

These were reasoned and then tested, not measured.

- Counting silence only while calls are outstanding misses two dead connections: one that carries only
  notices, and one whose calls all time out in under 5 s. So the client also remembers that it has sent
  something since it last heard, and the server answers any bytes with at least a pulse.
- A process that wakes from a pause would blame every peer for it. Waits are therefore read from a clock that
  advances at most 150 ms between ticks. A starved thread is slow to accuse, which is the safe direction.
- Paused senders are found only once they hold a share of the budget. If more of them wait than the budget
  has room for, each budgetful delays the others by another 5 s. A shorter wait would also close live
  connections that are in TCP's retransmission back-off. [Fairness](fairness.md) later removed this.

## The rules in full, as of 0.5.0

Messages are handled in order. Answers come in any order. Nothing is resent. After a cancel or timeout the client withdraws a call whose reply is a body, and ignores any late answer.
It still confirms a paced one. The server ignores a withdrawal of no call, and takes a connection's end for one of all its calls.

A connection for small calls has the IP type of service 0x10, both ways. A server that finds it in the first packet gives the connection a thread that moves no bulk bytes.
Where a network clears the mark, such calls only wait longer.

A malformed or oversized message earns a goodbye and ends that connection only. Its calls fail as
`Unavailable` with the goodbye's text.

A server sends a pulse every 100 ms while it is receiving, holding back or working on a call, and one after
any other message but `got` that it has not answered. While many connections wait, each pulse announces a pause: twice as long as this one has waited,
but from 2 to 5 ms for each of them, and at most 10 s. A client does not count that pause as silence. The longest such call is a rank's `Meet`, which its node passes on
and the coordinator holds for the `hold` in its `Ask`, at most 30 s. An idle connection carries nothing and runs no timer in Cairn.
Time for which a process was itself paused counts towards a call's timeout, but not towards Cairn's waits below.

| End | Condition | Result |
|---|---|---|
| Client | The name is not resolved and connected in 2 s | Calls fail; the next message connects again |
| Client | No byte for 5 s, with a call outstanding or after sending anything | The same. The connection to a writer's home is kept however late it is |
| Server | A handshake is unfinished after 30 s | Closed |
| Server | Unfinished handshakes hold an eighth of the descriptors, or 16,384 | The oldest is closed |
| Server | One credential on one host holds three quarters of the descriptors | Its further connections are closed |
| Server | A body or a large head has stopped for 1 s while others wait for the budget | Closed |
| Server | A client has stopped or ignored a nudge for 1 s while reads wait for memory | Its unsent paced replies fail |
| Server | TLS handshakes fill their budget, or one host's fill three quarters | Further ones wait. Those older than 4 ms for each that fits (4 s by default) are closed |
| Server | A TLS hello is over 4 KiB, or is split between records | Closed |
| Server | 1,024 calls are unanswered, and it is no node | Further calls fail |
| Server | A client's head of over 16 KiB does not fit the budget for those | That connection is not read until it does |
| Server | Clients' small heads and unsent replies fill their budget | Calls fail on connections that hold over 16 KiB of them |
| Server | A listing has waited 3 s for memory | It fails, and the client asks again |
| Server | 2,000 notices in 100 ms, and it is no node | That connection is not read for the rest of that time |
| Server | No byte of a half-received message for 5 s, or for 30 s while its process is heard on other connections | Closed; its share of the body budget is freed |
| Server | The client takes no queued byte, and acknowledges none of a paced reply, for 5 s | Closed |
| Server | A paced reply is unconfirmed, and has not moved 64 KiB, for 30 s | Closed |
| Server | A body does not fit the budget for received bodies | That connection is not read until it does |
| Server | 32 MiB is queued for a client | That connection is not read until less is |
| Either | 4 MiB of notices is queued | Further notices are dropped |
| Either | The other host answers no TCP keepalive, after 30 s | Closed |
| Server | Sent bytes stay unacknowledged for 30 s | Closed |

The constants are in `src/net/tuning.hpp`.
