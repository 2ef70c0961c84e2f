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
