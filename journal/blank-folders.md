# Many blank folders wait

A bare mount point and a new disk look the same. The nodes [remember mounts](../docs/admin/disks.md#several-disks), but only once they have run on them. A tester (a model) moved six folders to
new disks and started three nodes before their mounts. They served, and the mounts then hid three shards of each new segment, of which parity covers two.
An empty disk that was mounted once over three folders left those nodes waiting for it for good.

| Option | Verdict |
|---|---|
| Every blank folder waits for a file `new` | Tried, and ends both. But each replaced disk then needs an operator |
| Count the nodes that say that they are blank | Unsafe. Nodes start one by one, so the first two go on. With the third waiting, segments commit with one parity shard, and two hidden ones lose them |
| **Count those that are blank or silent** | Chosen. A node goes on if at most one other fails to show a folder |
| Also count a folder as blank for some time after its node has gone on | Three disks that are replaced in turn would need an operator, and no time is right |

## Bare folders in turn

The count lets any number of bare folders pass if their nodes start in turn, on mounts that no node remembers. Each step is exactly a replaced disk.
A tester (a model) staged that on six nodes, committed a version, and mounted the disks. With three, the version had "lost more shards than its parity covers". With six, the catalog was lost.
Both times status advised `cairn recover`, which gives up the version, whose shards lay whole beneath the mounts.

| Option | Verdict |
|---|---|
| A folder counts as blank for good, unless it is on a new file system | Unsafe at two: while the third waits, segments commit with one parity shard. At one, every second wiped folder needs an operator |
| Every blank folder waits | Safe, at the price above |
| **The old folder waits when it comes back** | Chosen. A replaced disk never comes back, so it costs that nothing |

The start cannot tell the two cases apart, but the return can. The table of mounts already orders a node's folders by their moves, so a replacing folder counts 1,000 more.
An old folder that is behind in moves, and lies on a mount over the later one's, hides it. An old copy that is put back on the same mount hides nothing, and catches up as before.

If all nodes are moved and then restart together, only the archive knows. So a replacing folder counts as blank until it has read its own entry there.
The cost is that a third disk in turn waits during an outage, and that even one late mount over a folder that has served needs an operator, who has just mounted it.

## Which nodes count

"A cluster that has served" was the first thought, and is wrong. A new cluster serves once five nodes run, and the other 59 would then wait. So would three added nodes.
The question is whether *that node* has served. Each node notes in `met` those that its maps have shown as up. A record in the catalog would have cost a write and a new map at each first start,
and could not be read without a coordinator. A node that was long down may not have met the blank one, so "never met" counts only if a node that has a coordinator is among those who say so.
A folder of an earlier release counts all its members as met.

If nobody has met anyone, the archive says whether the cluster is new. The nodes are asked first, so that a replaced disk needs no archive, and a wrong `url` lets nothing pass.

## The word

`recover` sends its probe to all nodes, and again in each round of its roll call, since tests and scripts start it before the nodes listen. A waiting node takes that only from the owner or another node.
It writes nothing while it waits, which is why three stray mounts leave no trace. `cairn up` writes the file `new` in the folders that it makes itself.

The first version refused every other call. A wiped node whose file listed only retired nodes then waited for ever, as the coordinator could no longer give it the map. It now takes the list of members from that.
It also refused `status`, so that a cluster with no disk left no longer showed `needs_recovery`, which scripts wait for. A waiting node now shows that once it hears two other blank ones, and not for silent ones, which may return.

## The rules in full, as of 0.5.0

Any number of nodes may get blank folders in turn. Each counts as blank until the archive has taken note of it, a second later, so in an outage the third waits.
If a disk with the node's earlier folder is then mounted over the new one, the node waits, and status says that the disk `hides a later folder`:

| To | Do |
|---|---|
| Go on as before | Unmount the disk |
| Move to the disk | Stop the node, and replace the folder on the disk with a copy of the one beneath |
| Give up the one beneath | Stop the node, and empty the folder on the disk. That is the loss of one disk |

The other nodes and the archive remember the mount point of each node's `folder`. While that is bare, the node counts as down, and `cairn status` says why.
It starts when its disk or a new one is mounted there. A container must be restarted to see it. To go on without one, rename the folder with its contents and change the node's `folder`, or put a copy of the disk's folder at that path.
A bind mount counts as bare if its source shows that, and so does one in the place of a whole disk.

A node remembers each disk's mount point, and writes nothing there while it is bare. It serves with its other disks. With none, it waits for the mount, and its log says so.
At the first start after an upgrade from 0.3.0, a disk counts as bare if it has neither `shards/` nor a file system of its own.

A node that starts with an empty disk in the place of one that it has had serves too. Until repair has made up for that disk, status says
`node N misses the disk`, a read that needs it is "unavailable", and `cairn recover` exits 7. Mount the disk, and the node takes it back by itself. If it is gone for good, add `--disks-gone`.
