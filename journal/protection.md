# Protection as a stored type

## The problem

Large sites ask to survive three nodes. But the count of parity shards was a constant in 27 files, and literals repeated it: `+ 1`, `< 2` and `>= 1`
in the sender and in the commit's decision, where the margin stood four times. Nothing stored said how many of a stripe's shards are parity,
so a change of the constant would have misread every stored segment.

## The type

`Protection` holds the count, and gives the narrowest stripe, the fewest failure domains, the shards that a writer may leave out and the margin at a commit.
Each placement stores its own, and the cluster's map has that of new stripes. Readers, repair and the commit ask the placement. Room and striping ask the map.

| Where to store it | Verdict |
|---|---|
| In the version's record | A version borrows segments of its bases, and a node that repairs has only the segment's reference |
| A new field of the placement | It would change the index's pages, its entries and the shard's header, all of fixed layout |
| **A free bit of the group's number** | Chosen. There are at most 1,024 groups, and old data has a zero there, which means two. Its one trap was `HoldingSet`, which dropped all but the number |

A stripe keeps its 16 slots, so three parity shards leave 13 for data. Row I of the Cauchy matrix does not depend on how many rows follow it.
So a shard's bytes still depend only on its segment, its number and k, and its name needs no change. A seeded test checks that, and the loss of any three.

## What a setting still needs

Nothing writes three parity shards yet. The coding, the holdings and the thresholds take them, but these do not:

- The catalog has five members, and so survives only two deaths.
- A node's start allows two blank folders, and membership asks for four nodes, by the default protection.
- `format::correct` finds one wrong shard, whatever the parity.
- A repair reports its spare shards up to the map's parity, which is too few for an older, stronger stripe.
