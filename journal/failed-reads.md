# A failed read is evidence

## The problem

A tester (a model) made one pack give EIO while it kept its size, and did the same by deleting its chunks in SeaweedFS. `verify` failed on it and blamed the whole archive. Status stayed healthy,
and `evict` then dropped the only good copy of a pinned version. Checks compare sizes, and only the restart point is [read back](last-good-copy.md). The store had seen the fault and told nobody.

## Where the evidence goes

Only the last was built.

| Option | Why not |
|---|---|
| Upload again after every failed read | An outage would end with an upload of everything that anyone had tried to read |
| Record a loss at once | An outage would turn every such version `committed`. For an evicted one, "cannot reach it" would become `lost` |
| Keep a doubt in the coordinator's memory, and in the nodes' heartbeats | It would not outlast a restart of all nodes. And an `evict` right after `verify` could come before the next heartbeat |
| Tell the nodes to keep the version, as for a loss | Kept versions are repaired. An evicted one cannot be in an outage, so a failed read would have stopped `cairn wait` |
| Count a version whose pack fails as lost, buffered or not | [Tried before](bugs/unreadable-kept-pack-stops-a-run-at-its-quota.md): the version that stays in its place fills the quota |
| **The segment goes into its writer's record, before the reader hears of the failure. A reread decides** | Chosen |

The entry costs one write to the catalog, and none to the log. It only withholds the clearance for eviction, which an outage withholds anyway. Each check of the run reads those packs too,
so `persist`, a prune's look at its fallback, and the heirs of a pruned writer need no new case. There is no new class: `PackAudit` runs the reread, and a failure that it confirms is an ordinary loss.

A record has at most 16 such segments. One confirmed failure has the whole version read, so more would add nothing. The exception is a bad pack that first fails in an outage, behind 16 sound ones. That read told nothing about it.

## Telling a pack from an outage

A failure is the pack's own if a byte of the log can be read before and after a second failure. The old test asked only for the log's size, which an archive may give when it gives no bytes.

If all data fails while the log answers, as when a file system's storage targets are away, each pack looks guilty. So a node reads back what it has uploaded, and leaves that version alone for five minutes if it has not helped.
The worst case is one pack for each version and node in five minutes. A failed upload used to start that rest too, which could have kept a mend waiting for five minutes after the archive took writes again.

## `verify`

At first `verify` only went on after its timeout. It then exited 0 on the tester's script, since the cluster had replaced the pack during its retries. Now the node says when a pack keeps giving errors in an archive that answers.
The version counts as unchecked and not as damaged, because an error proves no loss. Its check ends at that pack, as each further one could cost 20 s.

## Not covered

- A reader of the archive alone has no cluster to tell.
- A lease that a node already has lasts for up to a second after the report.
- A pruned base whose index has left both tiers cannot have its pack built again. Its shards then stay for as long as an heir needs them.

## What a tester tried

A tester (a model) made chosen packs give status 500 behind an S3 gateway, and refused their new upload for a while. It found no loss and no wrong answer in 13 scenes.

| Scene | Runs | Outcome |
|---|---|---|
| `verify` fails. Then nothing more happens, all nodes are killed, or the coordinator is | 4 | `evict` was refused until the pack had been uploaded again |
| The same for an heir of a pruned base: plainly, with all nodes killed, and with 120 MiB written through a buffer of 128 MiB | 3 | The same. The base's index stayed bad, which no heir reads |
| A reader fails while three of seven nodes are down, on a version's own pack and on a pruned base's | 2 | The same |
| A new heir drains over a pruned base's bad pack | 3 | The drain reads none of it, so there is no evidence and `persist` exits 0. The buffer still gave the bytes, and `--archive` failed |
| All data fails for 70 s while the log answers, and eight versions are verified | 1 | 23 uploads of 9 packs, within the bound above. The cluster was healthy 5 s after the fault's end |

Not tried: a read that fails within a drain, a directory as the archive, and a version of more than 16 segments.
