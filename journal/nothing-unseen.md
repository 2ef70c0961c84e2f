# Nothing is evicted unseen

## The problem

Release 0.4.0 looked for a version's packs before it evicted the version, but gave up on the look in four cases, so that commits would
go on. Testers (models) lost data through each, with packs deleted from the archive behind the cluster's back:

| The guess | How it failed |
|---|---|
| 3 s of silence from several nodes is an outage, and packs do not vanish in one | They did. An emptied directory even looked like an outage |
| A version whose reads are denied may go if nothing else can | Its packs were gone |
| A listing that is silent for 5 s means that the objects cannot be read | MinIO can need 15 s for a page. 5 of 7 purged blocks were lost. Above 10 s, nothing of over 256 packs was ever persisted |
| The heirs that matter are among a base's first 32 | A pinned heir came after 39 pruned ones |

Each earlier fix (see `lost-packs.md`) had narrowed a guess, with probes, counts of tries and a rule for "out alone". None could close it:
without an answer from the archive, nothing tells a version that is safe from one that is not.

## The rule, and its cost

Only a look that ended clears a version. The probes and the rules for outages are gone, and so is the sampling of restart points that
were next in line, which only served to narrow the loss in an outage.

A buffer that has been used is full, so with this rule alone the first checkpoint of an outage waits. Room is therefore made ahead of need.
Measured on 4 nodes of 256 MiB with versions of 32 MiB, five seconds apart, and the object service 100 ms away. The machine was
heavily loaded, and the three ran side by side, once each.

| | Stall: median of 7 (range) | Versions buffered | First checkpoint of an outage | Second |
|---|---|---|---|---|
| 0.4.0 | 226 ms (193 to 247) | 3 | 3.5 s, unseen | 0.4 s, unseen |
| The rule alone (`versions_ahead = 0`) | 233 ms (203 to 348) | 3 | Refused after 8.6 s | Refused |
| **With room ahead** | 103 ms (63 to 154) | 2 | 0.4 s | Refused after 10.2 s |

The writers of the last two columns asked not to wait. One that waited for 20 s committed 0.2 to 0.3 s after the archive was back.

Room ahead also takes the look out of the stall. It has one cost that was not measured again: a checkpoint now writes fresh files instead
of recycling evicted ones, which `disk-path.md` has at 1.33 against 1.49 GB/s, within each other's ranges. The deletions fall between checkpoints.

On an idle machine of 32 EPYC cores, 0.4.0 and 7df6c2f then ran in turn, three times each: 16 nodes with disks in memory, 32 ranks, TLS, no wrong byte.
That commit has all fixes of the last losses, so the first row is not this change's gain alone; but no other is on the stall's path.

| `cairn bench` | 0.4.0 | 7df6c2f |
|---|---|---|
| 8 versions of 2 GB of mesh, a buffer of 4 GiB, an archive 100 ms away: median stall, s | 0.45, 0.41, 0.41 | 0.34, 0.31, 0.31 |
| Its worst stall | 0.52, 0.52, 0.50 | 0.45, 0.37, 0.37 |
| Its restart from the buffer | 0.30, 0.28, 0.26 | 0.39, 0.28, 0.29 |
| 4 versions of 4 GB of random bytes, with room for all: median stall | 1.72, 0.55, 0.62 | 0.61, 0.56, 0.56 |
| Its restart | 0.96, 0.70, 0.65 | 0.90, 0.64, 0.63 |

The first run of each shared its host with other tenants.

## Choices

**Who decides how much.** The coordinator knows the runs and their sizes, and a node knows what it holds. So the answer to the node's
existing question carries the bytes to keep free, and says which of the versions in line are restart points. A node asks after each commit
and every 2 s. Pushing the list of restart points to all nodes would have cost a message that grows with the number of runs.

**Files, not whole versions.** The plan was to drop whole versions, as is done for surplus small ones. But a small run would then push out
all of a large old version, and the drop runs later on another thread. The store evicts just the files that are needed, under its lock.

**The next version's size.** The first try took the largest of a run's last three versions, for runs whose sizes vary. A run of one large
version and one of a byte then lost the large one at once, for room that it never used. It now goes by the newest alone. A run that saves
small versions on a base and then a full one gets too little, and that one waits for its look.

**Bases go last, and are not spared.** A restart point may borrow from a chain that reaches back to the run's start, and nothing cheap says how much.
Sparing the chain would leave such runs with no room ahead. At first a base went like any other version; see below.

**When `--when-full refuse` refuses.** At once would refuse writers for a healthy look of 100 ms. When all versions in line are stuck would
take minutes with thousands of small ones. So it is 8 s in which nodes took none of the version's shards: enough to pass over a denied version (5 s) and look at the next.

**No bound on what is passed over.** A disk passed over 16 stuck versions and then took the first, unseen. Under the rule that would stop
writers for good behind 17 denied versions. Any number are passed over now; the 16 oldest, and 16 others in turn, are looked for again.

**A wait can now be endless,** and reading the code showed two things that had relied on its end. A node reported a wait until the look ended, also
after the put was given up, which would have counted against the next writer. And a staged copy that waited for room would have held up reads from the archive; it is now refused.

A third showed only when ten ranks waited through a failover, on nodes with 32 MiB of memory: they never went on. Their shards had filled the
memory, the next ones held their turns on the link while they waited for some, and background work gets the link only as other turns end. So the look could not
fetch the index page that it begins with, and no drain could run either. Eviction without a look had always broken that circle. Now a look reads its pages as small reads, and a
shard yields its turn once no other has got memory for a second.

**The reserve.** On a full file system the catalog cannot be written, so there is no coordinator and no look. Nodes used to evict without
asking then. Now each gives up a file. It does so only when an allocation really fails: given up as soon as space runs low, it would
go to the program that is filling the disk. A program that keeps writing can still take it first, and then an operator must free space.

**Listings** get 2 s, or 2 ms for each pack if that is longer, and then the look asks by name. A fixed short limit would make a large
version, for which even a slow listing is quicker, fall back on a million requests.

## What a tester found

A tester (a model) who had not written the rule tried to break it on real processes, mostly 4 to 6 nodes of 24 to 64 MiB on a heavily loaded machine.
No last copy and no unpersisted version was evicted, and no writer waited for good.

| Fault | Shown by | Now |
|---|---|---|
| A restart point left the buffer with its base, for room that nobody needed yet | Another run's two older versions stayed, since they were younger than the base | A node first tries to make the room without restart points' bases. Only 64 count, as it must name all that it passes over in each question |
| A small restart point left a buffer that was 0.1% full | 39 versions of 1,000 bytes in another run. The bound of 32 small versions knew nothing of restart points | They stay, up to 4,096. A node believes that answer for a minute, or it would ask about each after every version |
| `advise` promised no wait, and 46 MiB of room, 12 s into an outage | The put of 12 MiB that followed was refused | It counts only free bytes while the drain is stalled and a look is stuck. A stuck look alone would not do: one denied version would stop all jobs that ask first |

These held:

| Case | Result |
|---|---|
| 150 ranks wait on nodes with 32 MiB of memory, through a failover | A read of 200 MiB beside them took 0.4 s. All committed 1.1 s after the outage |
| During the wait, with the packs deleted: the coordinator, another node or all nodes are killed, or one is wiped | The last copy stayed. The writer, with a deadline of 10 s, waited up to 70 s and committed within 1 s of the archive's return |
| 18 nodes with versions of 1, 6 and 20 MiB; 37 runs; a run on bases | Each first checkpoint of an outage got through |
| All nodes restart in turn while the archive rejects uploads | Looks and evictions go on |

These were left:

- **A node that alone waits for a look passes for a slow one.** The writer leaves it out after a second, and for 5 s writes narrower stripes, which on four nodes are
  three copies. A version of 96 MiB on nodes of 59, 64, 64 and 64 MiB, with the archive 1.5 s away, was aborted 3 times of 3, and so it was in 0.4.0. Under heavy load the same
  failed `test_looks_at_a_slow_archive_run_side_by_side` and 2 of 3 runs of its case; none of 18 failed as the load fell. The writer would have to be told why a shard waits.
- **Denied versions are passed over 16 at a time,** at 5 s for each batch. A writer behind 60 of them waited 25 s. Asking about all at once
  would start hundreds of looks from each node in every outage.
- **A shard does not move to another disk of its node** when its own must evict. With four disks of 8 or 16 MiB, the first checkpoints of an outage committed, but not all
  were whole. The margin of the room ahead is up to a 64th of the node, which on real disks is far more than the shards' uneven spread. That was reasoned, not measured.
- **Finished runs' restart points are never evicted ahead of need.** In a buffer that is full of them, a run gets its room ahead only from its own older versions.

The fault harness once failed in a rolling restart, which looked like this rule's doing. It was not: two of two further runs failed the same way
with no version persisted, and so nothing to evict. `cairn wait` waits for the commit of an open version that may lack shards, the buffer was
full, and the harness kept rejecting uploads.

## Two holes that were left

**A look outlived its need.** The case of the slow listings still lost packs in 6 of 10 runs under load, and not through its listings. When version 2
committed, version 1 stopped being the restart point, and the nodes' pending question about room ahead started a look at it, though no room was needed any more.
Under load that look took a second, so it counted for ten. The packs were deleted in that time, and a put evicted the version with no new look.

No look can be atomic with the eviction, but nothing is gained by keeping one that no node is using. The options:

| Option | Cost |
|---|---|
| Start no look unless room is really wanted | Ends this case only. A look for room ahead would still clear the next put, seconds later |
| Look again and again, back to back, while nodes evict | Five times the requests, and a shorter window only within one checkpoint |
| **A look lapses once no node has asked for a second,** and a node forgets its answers when its evictions pause | A put that needs more than the room ahead waits for one look, as it would have a little later anyway |

**An index in cold storage passed for a look.** It was meant to keep a buffer from filling with versions that cannot be looked at. But a version whose reads
are denied already stays, goes to the end of the line, and is named in status. This one is now treated the same, which removed the exception.

**The lapse could starve a writer,** as a tester (a model) showed. With the catalog busy and each of its syncs delayed by 2.2 s, every answer came later than the pause that ends a look. The
writer waited until that load stopped, after 40 s, where it had waited 16 s before the lapse. The wait for an answer is now no pause: a look that no node has yet been told of stays for 5 s while one waits, and
a node keeps an answer that its puts waited for. The writer then waited 24 s. Each figure is one run on a loaded machine.

## The rules in full, as of 0.5.0

**Nothing is evicted until a look has found its packs.** A look serves only the evictions that it was made for: it lapses when they pause for a second, and after ten times as long as it took, between 0.25 and 30 s. A large version's lasts at least a second for each 300 GiB. Up to 16 nodes share the look at a version of over 1,000 packs, and each must see the log's end. Where a
listing is slow or denied, it asks for each pack by name. A look that is silent on one node starts on two more. If all are silent or fail
for 5 s, other versions go first.

**Room is made ahead of need.** After each commit, nodes evict the oldest versions until the next one of each active run would fit: its
newest version's size, and an eighth more. That checkpoint then waits for no look, and gets through an outage of the archive.
[`versions_ahead`](../docs/reference/configuration.md) keeps more free, or with 0, none.

- A run is active for an hour after a commit, for twice its last interval if that is longer, and while it has an open version.
- A run's restart point, and staged copies that were used in the last 30 s, go only when a writer needs their room. A restart point's nearest 64 bases go ahead of need only when nothing else can.

**A writer that needs more than is free waits for the look.** That stops its deadline and counts in `room_wait_s`, and `cairn status` names
the version that the archive does not show. The writer exits 5 when its `room_wait` is used up, or with `--when-full refuse` after 8 s in
which nodes took nothing. Repair waits likewise. `cairn advise` foresees this wait once the drain has stalled.
