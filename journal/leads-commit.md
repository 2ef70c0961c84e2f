# Leads on the commit, room and large clusters

Testers (models) left these suspicions about 0.5.0. "Read" means that today's code was read, and nothing was run for the lead.

| Lead | Done | Verdict |
|---|---|---|
| One cut link stops every repair | Read | [Fixed before](bugs/cut-link-stops-all-repair.md) |
| A second index build is cut short at the deadline | Read | [Fixed before](bugs/repair-counts-as-lateness.md), unless it stores no page for 10 s. That case was not staged |
| An heir waits for the whole repair of its bases | Read | None. It costs time, and its deadline stands while the repair advances |
| A lease below `out_of_touch` aborts a version | Read | [Fixed before](bugs/lease-ends-before-a-rank-can-move.md) |
| With 18 nodes on links under 1 MB/s, `retire` causes failovers, and commits beside two failures are slow | Not tried | Not known |
| `abort` succeeds on a committed version | Read | [Fixed before](bugs/abort-succeeds-on-a-committed-version.md) |
| Nodes of 32 MiB abort a version of 80% of their room | Read | Segments fall unevenly on nodes that hold only dozens of shards. Not run again at that size |
| `verify` takes silence for damage | Ran | [Fixed](bugs/verify-takes-silence-for-damage.md) |
| `retire` of a rack waits for the archive if no rack is spare | Read | None. Unpersisted shards have no safe place then |
| Former holders leave a slot with no taker | Read | None. `retire` then waits for the archive, and a dead node's slot has a last resort |
| A wider request forgets a silent holder | Read | [Fixed before](bugs/read-forgets-a-silent-holder.md) |
| `make_room` forgets a slot's first holder | Read | [Fixed before](bugs/slots-forget-where-shards-are.md) |
| Tables are sized by the highest rank | Ran, with mock nodes | [Fixed](bugs/absent-ranks-swell-the-coordinator.md) |
| An index that found no room waits for modest runs | Ran, with mock nodes | [Fixed](bugs/index-waits-for-every-drain.md) |
| A refusal names a token's first user | Read | [Fixed before](bugs/refusal-names-the-first-user.md) |
| One user's 1,024 refused jobs fill `turned_away_` | Read | True, and left. Another job's late ranks then wait for their deadline, and no part commits |
| `anew_bit` is used as a group's number | Read | None. Every caller joins its holdings first, and such a number would count as no live shard |
| `status` of 10,000 runs outlasts its second | Ran, with 3,000 runs, of which the last 1,000 had 700 attributes | Did not show. Four calls took 1.4 to 2.4 s in Python, and each had its coordinator and no problem |
| 800,000 ranks in one process, or one overloaded host, lose contact | Ran, with 128,000 | [Open](bugs/failover-never-ends-in-a-crowd.md). One cause is fixed, and [another was before](bugs/starved-ranks-are-called-dead.md) |
| 256 nodes with TLS never settle; the simulators make no progress with their timers | Read | [Fixed before](bugs/large-cluster-elects-nobody.md), and CI runs those timers. 256 real nodes were not run, nor the rules that begin at 64 |
| Ten readers on one core get no answer | Not tried | Not known |
| A stand-in hangs too | Read | [Fixed before](bugs/stand-in-hangs-too.md) |
| Abandoned shards and a discarded index take room until eviction | Read | True, and left. They go with their version, and nodes count them |
| Open repair passes over a segment that was placed anew twice | Not tried | The commit's own repair goes by the index. The other half, of stand-ins, was [fixed before](bugs/nodes-return-to-each-others-slots.md) |
| A `client.toml` with many retired nodes hides the cluster | Read | [Fixed before](bugs/many-silent-nodes-hide-the-cluster.md) |
| `retire` does not check that later checkpoints fit | Read | None. Their size is not known |
| `RepairPlan` repeats `Spread::stands_still` | Read | They differ. Only the first counts tries that were abandoned, so that a repair beside a flapping node gives up its place |

Readers (models) left these about later fixes:

| Lead | Done | Verdict |
|---|---|---|
| A quota excuses one version twice | Ran, with mock nodes | [Fixed](bugs/deleted-version-is-still-excused.md) |
| A version that does not count is also taken to be about to expire | Read | True, and left. A save may then wait for the drain before it is refused. No commit goes by that figure, and past the bound on what does not count, the wait is right |
| `stage` says "does not fit" if kills lose its copies | Ran | Not by kills. Four stagings on five nodes met 16 to 48 restarts each, two of them with a new disk every time, and all exited 0. A kill loses no confirmed copy. A tester (a model) did get exit 5, by giving one node a new disk in each of four passes, and that is [fixed](bugs/stage-is-full-beside-new-disks.md) |
| `outcome` denies gone commits of a job that is not fenced | Read | True only of a known bug. A recovery that may lack commits fences every job that its records or the bulletin name (`fence_owners`, `take_bulletin`). Any other is [one that the archive had not heard of](bugs/outcome-is-wrong-after-a-lost-backlog.md), which has since been partly fixed |
