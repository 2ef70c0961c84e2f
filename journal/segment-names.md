# A segment's name is its place in the archive

## The problem

The index is written before the commit, and the drain runs after it. A cell read of an evicted version should be
one request, so it must get from an index entry to an object and an offset with no further table.

| Option | Against it |
|---|---|
| One object a segment | 5.4 million objects for 40 TB, and small ranks make tiny ones |
| The drain packs segments as it likes and writes a table | A second index to build, page, cache and read; and the table's own segments need a table |
| Each node uploads its own shards | No gathering, but a frame spans objects, the layout depends on the cluster's size, and a dead node needs a second path |
| The writer names the pack and offset | Ranks are never mixed in an object, so 8,000 small ranks make 8,000 objects |

We took the last. A repeated upload writes the same bytes under the same name, so a drain resumes anywhere by
asking for the object's size.

An index page is a segment of its own. Its parent must hold its full place, including the segment's length, at the
moment it is made; sharing a segment would have meant patching parents. Pages thus get thin stripes and much
parity, on about a thousandth of the bytes.

## Slots remember their holders

The design has repair edit a group's list. Taken plainly, that loses data: three nodes are cut off for a minute,
their slots are given away, nothing can be rebuilt, and when they return no one looks at them. So a slot is a short
list. The first node takes writes and counts for a commit; readers try the others after it. The same list lets a
returning node take its slots back with no moment at which a shard is out of sight.
