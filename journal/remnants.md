# Keeping an heir whose base is partly lost

## The problem

Three of six nodes lost their disks while no version could drain. `get` still gave all of an heir in 7 of 10 runs, and `recover` [marked all seven lost](bugs/recover-gives-up-a-readable-heir.md).
A reader needs only the data shards under its frames, but recovery, repair and the drain all dealt in whole segments.

## The options

Only the first was tried before the last.

| Option | Verdict |
|---|---|
| Skip the check of borrowed segments | It kept two heirs of six that could not be read, and none could drain |
| Copy the frames into a new segment, and write the index anew | A committed version's root would change under its readers and its own heirs |
| Drain the segment with zeros for the missing shards | Bulk reads, `stage` and `verify` check whole segments, and would all call it damaged |
| Fill the holes with valid frames of zeros | A handle on the lost base could read those as its data |
| Build the remnant when the heir drains | More shards may be gone by then. The heir would show as persisted with a hole that nothing had judged |
| Write the remnant back as shards, with new parity | Shards of one name would have two contents, and a node that returned would mix them |
| **Recovery builds the remnant, with frames that pass their checksums and cannot be decoded, and three nodes keep it as a staged copy** | Chosen |

A frame's checksum is bound to its offset, so a scan finds the first sound frame after a hole without any index. The remnant therefore has every frame that is left, and serves all heirs alike.
Each heir is judged against it, by the frames that its index names. From there the old paths do the rest: readers find staged copies, and the mend stores one as a loose segment.

The copies are made before the base is given up, since the heir's mend may run at once. In that moment the base's own drain, or a repair, could take the remnant for the segment. Both refuse gaps.

## Costs and limits

- Recovery reads the surviving shards of each broken segment that an heir borrows, up to the first frame that the heir lacks.
- A staged copy has no parity, so the heir awaits repair until it is persisted.
- Only `recover` makes remnants. The heir of a base that the archive has lost, and the buffer has only in part, is still shown as `lost` by whole segments. Its blocks stay readable while their shards last.

## What a tester tried

A tester (a model) took the shards of three of six nodes, under 14 chains of three versions, with four seeds. Of 112 heirs, 43 could still be read, and `recover` kept just those.
Every byte was compared after the recovery, the drain, eviction, staging, a prune and the loss of all shards, and with `--archive` alone. `verify` passed both ways. No gap was read as data.

Before the drain, single seeds also had all nodes killed, two more disks lost and a second recovery, or a full buffer.
One had all nodes killed in three recoveries in a row, each just after it had given up a version.

One bug was found. A version whose base is a kept heir waits for a repair if it is saved before that heir is persisted.
It was still waiting 30 s after that, though one that was saved afterwards committed at once, and so did a whole version. The search for its loan noted the lost base as lacking,
and nothing took that back when the remnant had drained, while the repair found too few shards. The search now begins again when the base's record changes. To do so only when it is persisted was tried first, and failed: the remnant is stored later, by the mend.

Not tried: arrays, a base of several segments, and a lost disk that returns.
