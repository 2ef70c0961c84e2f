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

## The setting

| Whose word counts | Verdict |
|---|---|
| The coordinator's file, as for `lease` | A node that missed the edit would weaken new versions and shrink the catalog whenever it coordinated, and say nothing |
| A record that a command changes | A second way to configure, and a job's buffer has only its file |
| **Each node's file, noted in its `NodeRecord` as its rack is; the highest counts** | Chosen. The map, the failure domains and the catalog's seats all derive from the members already, so no call gained an argument |

The first build noted it in the round of 250 ms that notes racks. A test that restarted a node and asked at once failed in half of its runs, so it is now noted when the node returns.

**The catalog** has seven seats, and a quorum is a majority of each set. It is still founded on five, and grows by an ordinary change of members.
The rules for a cold election and for a recovery keep their counts, which for seven are stricter than needed: all members but one, and fewer than three nodes unaccounted for.
The catalog's simulator draws seven seats and kills three; the Spin and C++ models still have five.

**Seven nodes are the least.** Five would take the stripes, but their catalog would not survive three deaths. A job needs seven hosts: more nodes on each would only look safe.

**Four racks** suffice for two parity shards and not for three, and the cluster then falls back to hosts. Refusing that would also refuse the step from three racks to five.

**Second slots.** The commit's count of spare nodes knew only one node with two shards. With a margin of two, two such nodes take four shards with them, and it would have passed that.
`spare_nodes` now takes away the fullest nodes first. It replaces three counts, in the decision, in repair and in the search for borrowed data.
So with three parity shards, second slots cannot restore the margin, and stripes must leave [spares](dying-nodes.md).

**Blank folders** keep the rule for two parity shards, since older stripes may have those.
