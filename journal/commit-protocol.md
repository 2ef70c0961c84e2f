# The commit protocol: whole-state reports and one gate

## The problem

The design asks that a change of coordinator or home node abort nothing, that no writer is ever told "aborted"
about a commit, and that a deposed coordinator decide nothing and answer nothing stale. It also wants the same
code in a simulator. Each of these is easy to get right in one place and forget in another.

## Options, weighed on paper

| Option | Against it |
|---|---|
| One call for each step (begin, credit, finish), each waiting for its own catalog write | Every handler must remember to persist before it replies, and to check its term. Each needs its own rule for being repeated after a failover. |
| Reports that carry a party's whole state, and one gate on all output | A ruling that needs no write still waits behind someone else's. |

We took the second. A report replaces all earlier ones, so failover is "send the latest again". The coordinator
changes its ledger in memory at once, and `Outbox` holds every message until the changes before it are durable.
No other code in `src/commit` knows that the catalog is slow or can refuse. The cost is real only while the
catalog elects a leader, and writers have slack to go on with (see `room.md`).

Between node and coordinator we first sketched acknowledgements for each entry. Numbering the batches of a
session, and starting again on any gap, needs no state for each entry, and it is the same path as failover, so
it gets exercised.

## Holes found while designing

- **A rank claimed twice across a failover.** The set of ranks is soft. Process A is admitted as rank 3 and cut
  off; the coordinator changes; process B is admitted as rank 3; the version commits. A returns, finds its
  transaction committed, and would report a save that does not hold its bytes. The record may hold nothing for
  each writer, so the index does: one entry a rank. A writer that was not admitted in the committing term looks
  itself up. In the usual case this costs no read.
- **A repeated `put` with the same token and attempt** would be told "committed" the same way. It is refused as
  out of order, since it never had the transaction's ID.
- **A stale restart.** The first plan had `restart` abort the job's own open versions. A report delayed in a
  paused home could then abort a healthy later checkpoint. Now only a change of owner aborts, and restart is a
  query that needs ownership.
- **A restart pick kept for good** would hand a relaunch with the same token an old version. It is dropped in the
  same write as the job's next commit, and before it.
- **One job's exit races the next one's start.** The old job's closed connection and the new job's claim come
  through different homes. A claim waits 0.5 s for that news before it is refused.

## A writer that dies with its home and the coordinator

Ranks and nodes often share a host, so the three can die at once. Nobody else knew that the rank had begun. The next coordinator took it
for one that was yet to come, and waited for the deadline, whose clock stops in a full buffer.

| Option | Verdict |
|---|---|
| Abort when any rank is absent a lease after a failover | Aborts a job whose ranks come late, as they may |
| Put the ranks into the open record | Later ranks' `begin` would wait for the catalog. Writing it lazily leaves a gap |
| Tell each writer how many have come | The last to come may be the one that dies, and a newcomer hides the loss |
| Tell all nodes | Ranks times nodes |
| **Tell three nodes, in other failure domains** | Chosen. It leaves in the same step as the admission, and costs three numbers a rank |

The nodes hand their copies to the next coordinator, which gives those ranks a lease, as it does when only a home is lost. If all three
restart along with the coordinator and the home, the deadline is still what is left. So it is for a rank that dies before it is admitted,
which nothing tells from a `begin` that timed out and will be repeated.

## Departures from the starting design

- A finished rank that dies aborts the version if others are still writing. Its data is durable, so it need not;
  but its job is dead, and the others should hear within 2 s rather than write for another minute.
- The coordinator holds no etcd lease. Leases are at least 1.5 election timeouts long and are renewed in full at
  each change of leader, which is just when we need them to lapse. A node that hears nothing for 0.5 s asks a few
  others, and claims the next term if none hears the coordinator either. Safety comes from the term check on
  every write, and from a linearizable read before each batch of answers.
- Every timer counts ticks, each worth at most 200 ms, rather than wall time. Otherwise a process that wakes from
  a pause condemns all its peers before it reads their heartbeats.
