# A restart is a meeting of all ranks

## The problem

Ranks could call `restart` or `restore` at any time, and [the store worked out](restart-rule.md) whether a caller was late, was asking again, or belonged to a new launch. It
counted each rank's calls in the catalog for that. Each round of fixes added a rule, and a tester (a model) still had eight scripts that failed. In the worst,
rank 0 called once more than the others and saved. When the others went back, the counts were equal again, and a version committed with one part of the first try and two of the second.

No count can mend that. "Rank 0 has looked twice" and "rank 0 has gone back first" are the same calls in the same order.

## The options

| Option | Result |
|---|---|
| More counting | Cannot tell those two cases apart. It was 463 lines, and a record for each rank |
| The user raises the attempt at each restart | Forgetting it mixes tries silently. Nor does it stop a rank that writes a folder while another restores it |
| A ticket that the first caller draws | The same folder, and a late rank still has to be told from a new launch |
| A barrier that counts arrivals | A rank that has died or given up, or a late copy of its request, counts as present. The model breaks within 246 states |
| **A barrier, and then each rank names an ID that was drawn** | Chosen |

A call that came before the draw, and names the ID after it, was under way at the draw. So all were inside at one moment, with no clock, lease or heartbeat involved.

The cost is that ranks can no longer restart in turn, and that the slowest rank must come within the timeout.

## How the ranks wait

| Way | Result |
|---|---|
| Ask again every 200 ms | Tried first, with 200 ranks: the call ended 0.1 to 0.4 s after the last came. For 8,000 it would be 40,000 requests a second through the coordinator's one thread |
| As parties, through the relays' batches | Not built. It would tell of deaths at once, but a reader has no right to report, and parties count as live writers |
| **The coordinator holds the request** | Two requests a rank, and one more for each 30 s of waiting. The nodes' pulses already show a dead or paused node, and the session then asks another |

`scale_bench meeting` has 8,000 simulated ranks on real nodes, each with its own connection. Three runs each, on 32 cores at a load average of 50, and of 70 with TLS:

| Nodes | Requests | All nodes' cores while 7,999 wait | From the last call until all have the version | The nodes' CPU for that |
|---|---|---|---|---|
| 4 | 16,000 | 0.29, 0.40, 0.32 | 735, 476, 745 ms | 1.6 to 2.0 s |
| 16 | 16,000 | 0.71, 0.79, 0.71 | 626, 719, 624 ms | 1.7 to 2.1 s |
| 4, TLS | 16,000 | 0.30, 0.31, 0.32 | 703, 1,138, 854 ms | 1.9 to 2.2 s |
| 16, TLS | 16,000 | 0.70, 0.68, 0.75 | 720, 758, 791 ms | 2.0 to 2.1 s |

The waiting figure includes the idle cluster's own heartbeats. The ranks' claims that follow are not in these times; they cost what they did before.
The catalog gets one record for the meeting, where it got one for each rank.

## One request for a node's ranks

On [250 hosts](where-the-time-goes.md) the meeting of 24,000 ranks took 2.1 and 2.4 s. We had [blamed the slowest host's handshakes](commit-at-scale.md#not-done), and that was most likely wrong:
half and nine tenths of the hosts left it at the same moment, and one host's 96 ranks need 0.1 s here. The table above had added up all nodes' CPU time, which hid that one thread did much of the work.
In a profile the coordinator's took 2.1 s for 48,000 requests, at a load of 250. No function had a tenth: it moved and freed large structs, and woke the network's threads.

| Option | Verdict |
|---|---|
| Smaller structs on that thread | Not built. The messages would remain, which took the node's other threads 1.7 s |
| Connect while the ranks wait | Not built. It would fill a wait that need not exist, and delay the weakest host's first request |
| **A node joins the requests that differ only in their rank** | Chosen. It already held them for a moment, to share their packets |

A joint request is several that arrive at once and get the same answer, which the model allows already. Requests are alike if their bytes are, but for the rank, the call, the date and a tenth of a second of the hold. So a field that is added later keeps them apart.
Ranks whose origins differ, as with no batch job and no common starter, are not joined. Nor are those of the coordinator's own node. The map in the first answer is now also copied and encoded once for a node's ranks, which was not timed apart.

`scale_bench meeting --ranks 24000` now also claims the run. With 64 nodes on an otherwise idle machine of 32 cores, three runs each in turn:

| From the last rank's call | Before | After |
|---|---|---|
| All have the version, s | 1.33, 1.49, 1.67 | 0.59, 0.71, 0.92 |
| All hold the run, s | 1.38, 1.52, 1.72 | 0.69, 0.79, 1.01 |
| The busiest node's CPU, s | 1.55, 1.63, 1.94 | 0.37, 0.39, 0.53 |
| All nodes' CPU, s | 10.1, 10.2, 11.1 | 4.2, 4.6, 6.2 |

The simulated ranks share eight threads, which decode 24,000 maps. That is probably most of what is left, but was not traced. This has not run on real hosts.

Seeded tests compare joint requests with single ones, and run the random orders through them. A tester (a model) found nothing in 140 meetings of 36 ranks under faults, and ten kinds of restore by 34.

## What was thought through, and dropped

- **Draw again whenever a rank's call changes.** That was the first trial. If a killed launch has left 8,000 requests behind, each rank of the next one causes a draw, which
  is 64 million answers. Now a draw needs a *held* request of every rank, and lets all go. The dead do not come back, so one draw clears them.
- **One seat a rank.** A late copy would push out the live request, and two live processes would push each other out without pause. So a rank may have several.
- **Claim the run first, as before.** A restart that lacks a rank would then fence the running job, and be refused. The claim is now part of the meeting's last step, and the run is
  kept for a second until the ranks' own claims come.
- **The client gives up by its own clock.** It could have named the ID, so the others would go on without it. The coordinator now ends the wait, and voids the ID as it does.
- **Leave a finished version open if it awaits repair.** It could commit above the chosen one. It is aborted; one that is about to commit is waited for.

## The model

`model/meeting.cpp` was written before the code. Any request that was ever sent may arrive at any time, which covers homes that die, pause or repeat.

| Search | States | Result |
|---|---|---|
| Two ranks, two calls each, two IDs | 687,564 | Holds |
| Three IDs | 14,578,403 | Holds |
| Programs that save; commands that save | 2,054,381; 710,935 | Hold |
| Each of eight rules removed | 11 to 218,919 | Each breaks its promise |

One of the eight is easy to miss. A process whose *first* call is interrupted after it has named the ID has no ticket, so it would get the job's latest, and pass for
one that went back. It now keeps a ticket of no meeting.

The model assumes that a script does not save after its `restore` has failed. A command has no memory, so the store cannot tell.

## One rank that asks for all

Rank 0 of 1 with no token claimed the run under its `Store`'s token, and the communicator's token was then a rival's.

| Option | Result |
|---|---|
| Drop that claim when the same `Run` begins under another token | The other ranks come first, and are refused. Nor would the job have read its restart point |
| Give every rank 0 of 1 the process's MPI token | Two ranks that each save alone into one run would no longer be told apart, and a fenced process could not start over with a new `Store` |
| **Only a lone `restart` shares the token** | It takes the communicators' token if there is one. Otherwise its own becomes what this process offers as a root. Programs without MPI see no change |

Python had its own copy of the first token, and now shares the library's.

## Any attempt, any rank count

At first a meeting aborted only the versions of its own rank count and of no higher attempt, and a command got the ticket of the meeting with its own. A tester (a model)
restored with two ranks between the saves of three, and with attempt 0 between those of attempt 1. Both times the version stayed open, and committed parts of two tries.
Now a meeting aborts all its job's unfinished versions, and a command gets the job's latest ticket. The attempt and the rank count only say who meets.

## What is left

- A pool's worker that restarted a rank earlier, and gets it back, aborts the save. It [looks like a replaced process](bugs/pool-keeps-an-old-restart.md).
- Two live launches under one token and attempt can keep drawing until their deadline, or take each other's places. Each meeting gets one version or a refusal, but if they pair crosswise around a commit, [one launch gets two](leads-history.md).
- A refusal is kept only in memory. A rank that loses it in a failover waits out its deadline, and [learns only that the others may have been refused](bugs/old-verdicts-mislead.md).

## A second tester, on the first one's fixes

A tester (a model) read those fixes and staged its doubts. Two were incomplete:

- A meeting for no version had been let through while the catalog awaits the archive, so that a restore by ID works. With `--take-over` it then claimed the run, in a catalog
  that was not yet compared, and failed afterwards. A meeting that claims now waits.
- The check that no newer version has come covered `restart` but not `newest`. A take-over of the newest fenced the owner for a stale version, so that neither job could go on.
  The same check now serves both.

The check also took version 0 for "none" at first.
