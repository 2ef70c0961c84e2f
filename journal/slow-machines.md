# Tests that fail only on a slow machine

## The problem

CI failed twice in a row, each time in tests that had passed every run here. [The first time](dependencies.md) it was a race inside `std::regex`. After that we looped only the suite that had failed,
saw nothing, and took it for the last. The second time, two other tests failed. One passing run says little about 480 tests with real processes and real timers.

## How we looked

| Way | A round takes | Found |
|---|---|---|
| All three presets side by side, as in CI, with other work beside them | 12 to 15 minutes | Three failures in two rounds, all under ThreadSanitizer |
| The same with a random first coordinator, where it is usually node 0 | The same | Nothing of its own |
| The release build with a preloaded library that sleeps at random after waits and syncs, for 15 ms on average and at most 350 | 4 minutes, with cores to spare | One in the store, and one in the object service, in about six rounds |
| All of those at once, at load averages of 650 and 900 | Stopped twice | Failures that we put down to starvation, and did not cure. A write of 20,000 records outlasted its 90 s, as did a rejoin in `Storm`. A restarted member resumed from its disk where its test expects a rejoin. Several system tests failed too, and their names were lost with the stopped runs |

Linux shares the cores by session here, and each node of `cairn up` has its own. So on a full machine it is the clients and the unit tests that starve, as they all share one.

## What it was

We had expected tests with too little patience. None was: no limit had to grow, and five of the seven were the product's fault.

| Test | Cause | Cure |
|---|---|---|
| `test_a_loss_beyond_parity_...` | Three of the catalog's five disks were lost, but not the coordinator's. For some seconds all nodes still followed it, so `cairn up` took the cluster to serve, and then asked it a question for two minutes. Node 0 usually coordinates, and the test wipes that | `up` also wants the coordinator's answer. A new test spares the coordinator, and failed four times of four before |
| `test_a_full_buffer_is_foreseen_...` | The drain's progress was the highest sum of bytes under way so far. Rejected uploads that overlapped more than before ended the stall for 10 s, in the status, the alert and the advice | Only an upload that the archive confirms ends a stall |
| `Api.WriteOn512Ranks...` | The ranks took over 300 s to arrive. See below | |
| `Room.AQuotaEvicts...` | A quota does not show in the free space, so a write was tried again while an eviction was still deleting. If that ended between the failure and its handling, the node guessed its room too low and refused the shard. So it did after 32 such tries | The guess uses the room at the write's start, and tries during a deletion do not count. Two new tests failed before. [The seventh check](promise-check.md#a-quota-with-slow-deletions) then showed that those tries can bury the eviction, so the guess no longer rises while files await deletion |
| `test_no_port_serves_a_stranger_...` | One thread of the object service started a thread for each of 4,200 silent connections before it came to a real client. Under ThreadSanitizer that took 15 to 16 s of the client's 20 | Eight threads accept, and strangers' threads have a bound of their own. It then took under 6 s at a load average of 280, but 18 to 21 s at 650 |
| `test_a_waiting_writer_...` | The test waited for 7.4 MiB on a node. A slow writer is stopped by the coordinator at 7.40, give or take a few pages | It waits for the coordinator's limit. With a writer slowed on purpose, two runs of four were below the old figure, and all passed |
| `Holders.AreAskedAgain...` | The test's stand-in said that a member held the record before it had applied it | It looks at the reply first |

A whole run of CI beside other work then failed two more, both for a starved client. `Api.ABlockOver4GiB` outlasted its 360 s under ThreadSanitizer, so the API's tests now get a session, and with it
a share of the cores, of their own. A Python test was interrupted while it still made its 48 MiB of data, before its version began; it now makes them first.

## Hundreds of ranks in one process

The time to begin 512 ranks grew with their square. We first blamed the heartbeats: each finished rank beat five times a second and woke ten times. Curing that halved the CPU time and hardly
moved the clock, and nor did beginning the ranks from eight threads. Something was serial. Each `begin` asked every open writer whether it had ended, under one lock, by a wait of no length,
and such a wait can still give up the core.

| The version's stall on a busy machine, s | Release | ThreadSanitizer |
|---|---|---|
| Before | 29.6, 12.9, 26.7 | 59.9, 19.5, 40.2 |
| Fewer beats and wake-ups, in turn with the above | 26.9, 12.5, 25.1 | 14.6, 24.7, 13.4 |
| And eight threads; the machine was less busy from here on | 11.3 | 11.5 |
| And no wait of no length | 1.3, 1.9, 1.8 | 4.1, 5.4, 5.7 |

The price of fewer beats: if the notice of an outcome is dropped, a process's further waiting ranks ask again after a fifth of the lease, not after 200 ms.

## Two more, at a load of 200 under AddressSanitizer

- **Stand-ins never got a dead node's shards.** The last of 17 nodes started 3.4 s after the first coordinator, with `replace_after` at 2 s. Its slots went to each group's one spare,
  and came back. A slot remembers its past holders, and a past holder may take no other slot of the group, so no spare was left. Before the first version no node now counts as long dead,
  and the test stages the late node. **Still open:** after a real outage longer than `replace_after`, a cluster of 17 likewise has no spare for another node, and keeps one parity shard, as a smaller one does.
- **A version that had lost three of six disks was persisted.** That was right: surviving nodes had gathered its packs, and their uploads passed once the archive took them again. Staged ten times,
  five ended so, and all five read back whole from the archive alone. The test now keeps the packs out.
