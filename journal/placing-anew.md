# Two nodes fail under a checkpoint

A tester (a model) killed two nodes of one stripe. On 20 or 64 nodes the job stalled for 31 to 36 s, until `replace_after`. On 12 the version was aborted.
Segments on their way were retried at the same slots, and settled ones had only k shards left, which no commit accepts.

## Segments on their way

| Option | Verdict |
|---|---|
| A new segment ID | It seeds every frame's checksum and is the segment's place in its pack, which would get holes |
| Move only the two shards | A full stripe has no free slot, and a slow node must keep its slots |
| Count the placements in the shards' names | One byte allows 14 |
| **Cut again, and put k in the names** | Chosen: shards then share a name only if they have the same bytes |

Abandoned shards stay until their version goes, and count in its footprint. They spoil the sum of hashes, so a listing surveys that version.
Pages of an index name each other's placements, so there the build fails and is tried again.

## Settled segments

The dead nodes' slots pass on after a second. With no spare, two nodes each take a second slot: k + 2 shards on k nodes survive any one of them.
An open version has no index, and its writers may have gone, so each shard's header now names its segment's length and placement.

Single runs on a busy machine: 12 nodes with links of 8 MB/s, 300 MB, two killed 35% into a healthy stall of 4.2 s.

| Change | Stall |
|---|---|
| As above | 13.5 to 15.3 s |
| The commit waits for the open repair, and nodes that are owed shards gather none | 15.1 s; one node gathered alone at the end |
| A read's 5 s no longer include its turn on the link. That was a wrong guess at this tail | 22.8 s, with a failover |
| The gatherer is drawn among the first eight shards. The first that was left lay on one node for 5 segments of 12 | 15.8 s, with a failover |
| Three failed puts count as a dead node, and a segment with k shards synced awaits the stand-ins | 11.5 s |

**The goal of 1.5 times is missed.** The writers end after 5.6 s, background work waits for a second, and repair takes five more.
On 20 nodes a checkpoint of 2 s took 8 s, measured at the first row.

### The limit, and a repair that goes first

All that was written before the deaths must be read again: 28 segments, or 132 MB, with 29 MB for the stand-ins. The rest of the version is 244 MB on ten links. So the stall cannot be under 6.7 s, which is 1.65 times the healthy one.
On 64 nodes only 6% of the stripes have both.

| Change, at a load of 40 to 100 | Stall, where 4.1 s is healthy |
|---|---|
| None. The open repair waits for the writers and then for the lull, and chance gives one node 6 segments and another 1 | 12.0, 12.4 |
| It has the writers' priority. Dropped: their links are full, so they end that much later | 11.9, 10.6 |
| The commit's repair takes over at that priority, without the stand-ins as gatherers, and deals each width by itself | 10.3, 9.0 |
| And the cancelled repair's waiting reads are dropped. With twice the bytes, this took 17.6 s to 16.8 | 9.6, 9.6, 10.2, 9.0 |
| And two or four reads at a time. Dropped, for the queues that they would add | 9.2, 8.9; 9.4, 9.0 |

That is 2.1 to 2.5 times. The gatherers' links are about 60% full, as each waits for one shard at a time from a node that may be serving another.

## Small packets

That stall of 30 s was no matter of placement. Ranks whose home was the sick node sent their keys behind a shard that could never end.
Such a rank now looks for another home, and eight checkpoints took 1.6 to 2.1 s each.

## Slow nodes

The same 12 nodes, one run each: two hung disks 6.6 s, two slow disks 6.5, two slow links 8.0, one slow link 4.8. Only the last meets its goal.

## What a tester (a model) found

`tools.faults run --faults 8 --kinds kill-two wipe restart-all` has nodes of 16 MiB and an archive that rejects uploads. The stand-ins filled up, and the cluster
never became healthy. Their leftover shards were blamed, but a restart of all nodes in a full buffer ended the same way.

| Finding | Change |
|---|---|
| A segment that its writer was still sending to two full nodes passed for damaged | A full node is awaited only if it has lost shards, or the slot is new to it |
| Open repair took the room that a wiped node owed to committed versions, which then lacked a shard until the drain | Its puts leave that room and the reserve alone |
| Shards for second slots took a node's last byte, so it had none for its own | It takes them only if all fit beside its reserve |
| With one node in each rack, a node added beside a stand-in took its second slot. The commit counts shards by node, so it would miss two in that rack | Such a slot goes only to a rack that has none |
| Nodes that had stood in for each other came back to each other's slots, so all their shards would be copied | A stand-in is preferred whose slot no missed node once had |

The simulator now checks at each commit that no rack's loss would destroy it: 10,000 seeds found no such commit, nor one that a node's loss would.
By reading, the tester found no way for an index to name an abandoned placement, since keys are sorted again before they are handed in or remembered.

## Left open

- Shards on second slots stay until their version goes, and so take room. The store frees only whole files.
- An open version that a full node may have lost shards of waits for the drain, and `cairn wait` with it. The fault harness allows that.
- If every survivor's slot was once a missed node's, they can still come back to the wrong ones.
- A segment that is placed anew twice with one k can keep a header that names the earlier placement. Open repair may then pass it over; the commit's does not.
- On 32 nodes of 4 MB/s, with the coordinator one of the two, 500 MB took 12.6 s, where the links need 4.7.
- The rate of repair is unchanged, and still under its goal.
