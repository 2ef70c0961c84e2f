# A slow rank is not a dead one

## The problem

On 64 real nodes, 8,000 ranks at 250 to a host could not save 150 GB: "rank died or lost contact", though nothing had died. A writer 150 ms
away was never admitted. Five cases reproduce this on one machine, and all fail on 0e16f1e:

| Case | How |
|---|---|
| A link that is 0.2 or 0.9 s late | `tests/system/test_slow_links.py`, with a relay between two network namespaces |
| A link that is 2.5 s late for 22 s, or 6 s late for 8 s | The same |
| 64 ranks of 2 MiB behind 50 Mbit/s | The same |
| 250 ranks behind 200 Mbit/s, with an MTU of 1,500 or 60,000 | By hand: an htb class with a queue of 1,000 packets, 16 nodes, TLS |
| 1,000 ranks on one core, as 4 processes of 250 `Store`s | By hand: 30 blocks of 128 KiB each, 6 nodes |

The lease is 10 s, but four other timers could end a rank sooner: 0.6 s for a home's answer, 2 s to connect, 5 s of silence on a connection, and
the node's 5 s for a message or a first byte. A closed connection gets only 1 s.

## The rule

Only the lease ends a rank. A shorter timer may start something else beside what is late, but gives nothing up.

- **A late home keeps getting heartbeats.** Other nodes are tried beside it, and the rank moves only when one of them has finished its handshake first.
  On a link that is late for all, the home needs one round trip and a rival five, so it is kept with no need to measure anything.
- We did not send reports to two homes at once. The coordinator would see the rank flip between them, and the loser's "gone" would carry the latest serial.
- The connection to a home never hangs up for silence, and a former home's is closed only a lease after a later home has answered.
- A connection that the node gives up on is not a death.

## What each step gained

The machine was busy throughout (load 20 to 1,500), so these are outcomes more than timings. Each row adds to the one before.

| Step | Late links; 64 ranks | 250 ranks behind 200 Mbit/s | 1,000 ranks on a core |
|---|---|---|---|
| 0e16f1e | Aborted | Aborted; 34,000 and 223,000 packets dropped | Aborted after 13 to 28 s |
| The rule, [a window for each host](crowded-links.md), and a thread for heartbeats | Saved | Aborted, through the relay | Aborted after 15 to 18 s (16 nodes, TLS) |
| Pulses that thin out with the line; any traffic of a process renews its leases | | Saved in 24 to 26 s, where the link allows 22.9; 1,400 to 2,300 dropped | Lives for 90 s, then a segment times out |
| 30 s for a message while its process is heard | | | The same |
| Nobody sleeps for the arena of buffers | | | Another timer: the handshake's first byte |
| 30 s for that too | | | The deadline of 60 s passes |
| A client's own delay is left out of the link's; no thread for heartbeats | | 24 to 27 s | 64 s with the core to itself; beside builds, the deadline passes |
| Timers back off while they fire late | | | 54 s with the core to itself |

## Wrong guesses

- **A thread of their own for heartbeats** did nothing. With 1,500 threads ready to run, any thread waits seconds for the core, and the new one doubled the
  number of timers. It came in 94c64cc and left in b39549f.
- **We took the shards for what filled the crowded link.** At 250 ranks it was the acknowledgements of our own pulses: 4,000 waiting connections, five a second
  each, in a queue that counts packets.
- **The arena's lock** was real: 275 of a process's 750 threads slept on it, and each hand-over took a round of the scheduler. A freed buffer now goes on a
  list with no lock, and a thread that finds an arena busy takes the next. But curing it only made more threads ready to run.
- **The window took a wait for the core for a queue on the link.** It timed `go` until the body's first byte, so with 100 ms of scheduling it fell to one shard
  for each node: 5 MB/s, while the core spent itself on heartbeats. The client now says how long it held the `go`, from the kernel's time stamp of its arrival.
  TCP's own round trip would have needed no message, but delayed acknowledgements add up to 40 ms to it.

## What is left

1,000 ranks on one core with TLS to 16 nodes still fail: some are not admitted within their own timeout of 60 s. That was before handshakes got cheaper, and was
not repeated. A link whose round trip stays above 2 s carries heartbeats, but no new connection for shards.
