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

## The rules in full, as of 0.5.0

A paused node may pass on a copy of a request long after its call has ended, and such a copy does nothing. An order, such as a mark, first
fetches a turn, and acts only if no order on the same run, version or membership has had that turn or a later one (`replay_guard`). A party's first report needs a date of this term that is under
30 s old, and the coordinator remembers ended and refused parties for longer than that (`parties`).

Between a node and the coordinator, about 1 MiB is under way in each direction (`send_window`); the rest waits its turn.
A rank reports every 200 ms, or in a large job as seldom as once a second.
A home keeps a rank's routine progress to itself for up to 2 s, or a sixteenth of the deadline. A receipt waits for the next heartbeat
while another of the version's ranks there has not got as far. A home's ranks share one verdict, and it forgets each as it tells it of the commit. The cluster's
map carries its placement groups only to those who lack them. [The tables](figures-scale.md) have the resulting traffic.

| Silent for | Then |
|---|---|
| A node, to a reader or writer: 0.5 s | Its shards are read around or left out. A bulk read on a full link waits up to 5 s |
| A home, to a writer: 0.6 s | The writer tries other nodes beside it, and moves only to one that answers sooner. It then sends its report and keys again. Late answers lengthen this time |
| The coordinator, to the catalog's members: 0.5 s | They [elect another](../docs/internals/catalog.md#the-protocol), which announces itself once it serves |
| All but two nodes, to the coordinator: 4 s | It resigns, and does not stand again until another node has called it, or for a minute |
| A disk, to its node: 10 s | The coordinator counts that node as down, which then fails the calls that wait for it (`stall_watch`) |
| A node, to the coordinator: 1 s | It is down, and its tasks go elsewhere |
| A writer's process, on all its connections to its home: the lease (10 s) | It is dead. A connection that it has closed gets 1 s |
| An admitted rank, to a new coordinator: the lease | It is dead. Three nodes keep the list of admitted ranks (`open_copies`), in case its home is gone too, with the bytes that each node has had |

A node that answers but is [slow](../docs/admin/slow-nodes.md) finds that out itself, and the map steers work away from it. No promise depends on that, or on these times.

A client picks its next node at random among those that it has not yet tried (`node_search`). Every third try goes to one that it believes to be
down, since its map may be old.

## Rules that the user's manual leaves out

A version is aborted when:

- a rank's process dies, or is silent for the lease, before all ranks have finished. If its home and the coordinator
  fail with it, the lease counts from when the next coordinator takes office. One that dies inside `begin` may count as absent;
- a rank is absent or makes no progress for the deadline. The clock stops while the store holds any rank back,
  or the job waits for the drain in another version. Waiting in line counts as progress while the nodes store anything. A new coordinator goes on with the clock, but gives the rank 5 s to reach it. A write to the catalog stops it only if a rank's admission or room waits
  behind that write, or once the write has taken 0.5 s;

A process that gives another rank count than the
version was opened with is refused, and the version goes on without it.
