# Keeping "persisted" true

In 0.3.0 `persisted` was a fact about the past. After a purge took a version's packs, `persist` exited 0, `evict` dropped the last copy,
`save --base` borrowed the missing pack for ever, and status was healthy with the restart point gone. The audit looked at one pack of a version,
and its finding fed only a message. The system tests that use `purges.py` show each of these on 0.3.0.

## Where the knowledge goes

Only the last was built.

| Option | Why not |
|---|---|
| Move the record back to `committed` | It looks free: the drain, repair and eviction would do the rest. But a run is persisted in ID order, a prune spares the unpersisted, and room counts them. One old version that a purge has taken would stop its run and fill the buffer for good |
| Mark it `lost`, as `recover` does | A restart would skip it in silence, and its ID could be written again while heirs borrow its other packs |
| Keep it in the coordinator's memory | After a failover or a restart the nodes would be free to evict until it was found again |
| Check inside each node's eviction | A write would wait for the archive, and an outage of the archive would stop writes that have room |
| **A field in the record, with a new revision** | It reaches the log by the path of a mark, so a recovery and a reader of the archive know it too. The stored state does not change, so order, room and pruning need no new case |

Users see `committed` or `lost` with a reason. A new state would have broken programs that switch over the old ones.

An heir that borrows a lost pack is published with the loss in its record. Leaving it `committed` was my first thought, and has the first
option's fault.

## What the buffer keeps

Keeping the version alone is not enough, since the lost pack may be its base's. Keeping the whole lineage could pin the whole buffer. A list of the
owners in each record is quadratic in a long lineage. So the record has the range of versions that wrote the lacking packs.

A pack can be rebuilt only from its writer's segment table. After `stage` of an heir the buffer may have all that the heir needs, and not that table.
I thought of uploading the pack with zeros for the unknown segments, or only its start. The first makes a check by size pass for versions that need
the rest. The second can land late, over a whole copy. So such a version stays in the buffer until a later one is persisted.

## What the checks cost

A version of the lab has 1.2 million packs. The figures are by calculation, for 64 nodes with 48 requests each and 100 ms a request.

| Check | Requests | Time |
|---|---|---|
| Every pack of every restart point, every 10 s | 120,000 a second for each run | Never ends. Rejected |
| A listing of each folder | 1,200 | 120 s or more, since pages follow each other. It has no sizes and proves no absence. Rejected |
| A sample | About 1,000, and the rounds rest to average 100 a second | |
| What a version borrows | One for each pack, against three if it were uploaded | At most 39 s, beside the uploads |
| `evict`, or `persist` of a persisted version | 1.2 million | 39 s |

The worst case for the drain is a quick series of tiny versions that each borrow from all before. I put 200 of 64 KiB, about 12 a second, on four local
nodes with 100 ms to the archive. The last was persisted 4.4 and 4.2 s after its commit, against 1.7 and 1.9 s in 0.3.0. A second `persist` took 0.6 s, against 0.04 s.
The machine was heavily loaded, so these are rough.

A sample finds a purge at once, because it has a pack of each version that is borrowed from. It finds one missing pack in 1.2 million only by luck.
That is left to `evict`, `persist`, `verify`, a read that fails and the next heir's drain. Once one version shows a missing pack, the run's samples include that pack.

The checks read evicted indexes straight from the archive. The usual path stages a segment that is read whole, so an audit would have brought
parts of evicted versions back.

One run of the test for staged copies called a version unreadable that the buffer had whole. I could not repeat it. The likely cause is that the mending node
was avoiding the copy's owner just after the start, and asked another. A mend that leaves packs now gives no verdict while it avoids a node that is up.

## Syncs and modes

A retry skipped a pack of the right size, and with it the folder's sync that had failed. Uploading again would be the simpler rule, but a share of the lab is 625 GB.
So the folder is synced instead. The pack's bytes and the folders above it are synced before it gets its name.

Release 0.2.0 left `.Uploads` open to all, and 0.3.0 took that for a wish to share. The manual only ever told of opening it to a group, so a mode that lets everybody in
now means private. The old files are not closed unasked, since other users' readers may depend on them. Status names the `chmod`.

## The rules in full, as of 0.5.0

A version counts as `persisted` only while the archive alone can give it, with all that it borrows. The cluster looks for a version's
packs, and compares their sizes, at these times:

| When | What it looks for |
|---|---|
| Just before a version's entry goes into the log | Every pack, in the archive of the node that writes the entry. If one is lacking, the version drains again |
| `prune`, a rule, and each deletion of packs | Every pack of the run's newest fit persisted version. For large versions, one look serves a minute of deleting, and each node that deletes checks a sample and the log's end, or every pack after a failure. While the archive does not answer, nothing is pruned |
| A version on a base drains | Every pack that it borrows, beside its own uploads |
| `evict`; `persist` of a version that is already persisted | Every pack. While the archive does not answer, nothing is evicted by command, and `persist` waits |
| `save --base`, if the base has up to 32 GiB | The same, for up to 2 s. A larger base goes by the other checks |
| `verify` or a read has met damage | Every pack, with its checksums. No other check finds wrong bytes in a pack of the right size |
| A node is about to evict a version | Every pack of its own. For a base that is pruned or has a loss, those of its nearest kept heirs, and of the run's next version and restart point |
| Every 10 s, or 10 ms for each request of the last round if that is longer | The restart points of the latest run and of 16 others in turn, the oldest version, and 16 others in turn. Of a version of over 1,000 packs it takes about 1,000 at random, and one of each version that it borrows from |

What it finds goes into the version's record and the log, so it outlasts a failover and a recovery. `cairn ls` gives the reason.

| The lacking data | State | The buffer | `persist` |
|---|---|---|---|
| May be in the buffer | `committed` | Keeps it, and drains it again once the log has taken the loss. The version is then `persisted` | Waits for that |
| Is in the buffer, but not the rest of its packs, as after `stage` of an heir | `committed` | Keeps it until a later fit version is persisted, or this one is marked unfit or pruned | Exits 1 |
| Is in neither tier | `lost` | Keeps what is left of it and its bases only while it has an unpersisted heir | Exits 1 |

In each case `evict` is refused, and `save --base` sends everything. In the last two, `put --base` and the libraries refuse the version as a base.
In the first, a version on it commits only if all that it borrows is left.
A version that was written on it before the loss was known is never shown as persisted, and holds up no later one. What the buffer keeps is not
free for writers, who wait if it leaves them no room. `cairn status` counts it as unpersisted, its shards are repaired, and `retire` waits for it.
Staged copies have no parity, so a version that is kept as those awaits repair, and `cairn wait` waits, until it is persisted again or no longer kept.
While a node is down, no version passes to the last two rows, since that node may have what is lacking.

While the archive can give none of a run's versions, no pack of that run is deleted.
