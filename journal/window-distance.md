# What an empty link looks like

## The problem

With 8,000 writers, [the rules against frozen clients](fairness.md) made the stall [77% longer](lab-run.md#slower-with-credentials-and-fairness).
They act when a turn is wasted. We had taken wasted turns for a fact of life, with 250 ranks on 8 cores.

A node and a writers' host see the same load with 16 nodes and 2,000 ranks as with 64 and 8,000, at a quarter of the price. A trial build
there logged each late body, each nudge and the window's size, and had a switch for each rule. Every row below is one run of four
versions of 2 GB of mesh, 9 s apart, on a new cluster with links of 25 MB/s and no TLS. Counts are for one node, over the nodes that we looked at.

## Which rule

Eight writers' hosts of 8 cores:

| Build | Stalls, s | Late bodies | Largest window, MB |
|---|---|---|---|
| As it was | 4.92, 4.76, 4.90, 4.82 | 30 to 618 | 9 |
| 0.1.0 | 5.09, 4.34, 4.78, 4.37 | | |
| Neither rule | 5.68, 4.36, 4.46, 4.38 | 122 to 383 | 6 |
| Only the laggards' line | 4.76, 4.36, 4.71, 4.56 | 31 to 241 | 3 |
| Only nudges | 7.09, 4.85, 4.71, 4.37 | 86 to 745 | 21 |
| Only nudges, 64 a tick | 4.87, 4.69, 4.74, 4.38 | 46 to 288 | 8 |

The nudges did the harm, but the surprise was the last column. A window of 0.2 MB fills such a link. Even with neither rule it swung up to
megabytes, and each peak was followed, 200 ms later, by dozens of late bodies. So they were lost packets, dropped from a queue that the node
had overrun itself. Most came in a job's first version.

## Two false samples

The window grows while the quickest round trip shows no queue. Two kinds of round trip showed none when there was one.

- **A connection that opens behind a queue.** Its least round trip, from the kernel, includes the queue, so subtracting it leaves nothing.
  With thousands of new connections, every round had such a sample. The kernel forgets its least after 5 minutes, so with checkpoints 15 minutes apart
  we expect the same of every version, not just the first.
- **The answer to a nudge** is a byte of the body. If `go` crossed it on the way, it looked like an instant answer to that.

So a loss brought nudges, nudges grew the window, and the window brought losses.

## The fix

Eight hosts of 4 cores, on other machines:

| Build | Stalls, s | Late bodies | Largest window, MB |
|---|---|---|---|
| As it was | 5.18, 4.57, 4.86, 4.40 | 26 to 289 | 7 |
| Neither rule | 4.68, 4.38, 4.71, 4.76 | 41 to 105 | 22 |
| **A client's connections share their least round trip, and a nudged one gives no sample** | 4.35, 4.39, 4.42, 4.40 | 0 to 1 | 0.4 |
| That, and only samples of turns granted since the window last changed | 4.47, 4.36, 4.42, 4.37 | 0 to 1 | 0.5 |
| Both, and nudges only after 1 s | 4.43, 4.39, 4.42, 4.39 | 1 to 3 | 0.7 |
| The first, and nudges only after 1 s | 4.35, 4.38, 4.53, 4.40 | 0 to 20 | 0.8 |

The first version is now as quick as the others, which it was not in 0.1.0. We had expected the delay in the feedback to matter, and it
did not, so that rule was dropped. One least round trip for the whole node was not tried: a client on the node's own host would make all
the others look queued.

Writers that really are late remain. With 667 ranks on each 4 cores, and TLS:

| Build | Stalls, s | Nudges |
|---|---|---|
| As it was | 10.9, 5.40, 5.71, 4.99 | 4,100 to 8,800 |
| Shared trips, fresh samples | 10.8, 5.01, 5.66, 5.07 | 3,000 to 4,300 |
| The same, nudges after 1 s | 10.9, 4.96, 5.12, 4.95 | 0 to 35 |
| Shared trips, nudges after 1 s | 8.6, 4.73, 5.58, 4.83 | 0 to 104 |

The gain in time is within the noise, but thousands of packets to hosts that are already behind can only hurt. Nudges now wait 800 ms, which
covers a packet that is lost twice. The first version there is bound by the handshakes' CPU: some took over 5 s, were closed and began again.
They [now get longer](tls.md#handshakes-on-a-crowded-host).

## At full size

On 64 nodes with 8,000 ranks the median stall was then [5.09 s against 5.32 for 0.1.0](lab-run.md#against-earlier-commits), where it had been 77% longer.

In four of five new clusters the first commit took 1.28 or 1.29 s after the last rank had finished, though the coordinator's own log gave 0.07 s for one
of them. So a receipt came late. A rank sends its keys to its home last, and beyond 16 nodes the home is seldom in its group, so that takes a new connection
on a full link. The kernel repeats a lost SYN after 1 s, and a rank repeats its keys after 1 s. That fits, but no packet was captured. Ranks now open that
connection when they begin. In seven new clusters since, the first commit took 0.14 to 0.20 s.

With a backlog the commit took 0.4 to 0.55 s, and without one 0.12 to 0.18. [The drain came back too soon](link-scheduling.md#a-longer-lull).
