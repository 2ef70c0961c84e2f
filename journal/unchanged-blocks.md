# Unchanged blocks

## The problem

Geometry, material tables and coarse levels often stay the same between checkpoints, and were sent, stored and drained each time. A `base` avoids that only
if the program knows what has changed and erases what has gone. The roofline is one pass over the memory, and the links' time for the rest.

## The design, and what else was weighed

- **The lender is a base in the record.** Prunes, eviction, repair, the drain and recovery already go by the record's base and the index's table of borrowed segments, so none of them changed.
  Only three things ask whether a base is inherited from: the merge, the spread of `unfit`, and what a listing shows.
- **The coordinator picks it.** Ranks cannot: with commits in the background, they differ on which version has committed.
- **A rank sends its old entries again,** with its part of the borrowed table. Erasing from an inherited index what was not put again would keep the blocks of a rank
  that has gone, or lost its memory. Markers that say "keep this" would have the nodes read the old index, perhaps from the archive, inside the stall.
- **The digests stay in the process.** In the index, 16 bytes would be several times a small block's whole entry. The price is that a new process, or a rank that is given another's block, sends it.
- **GMAC, not the XXH3 of `save --base`.** XXH3 sums 32-bit products and the words themselves. Two flipped signs in one lane cancel in the second sum always, and in the first with
  a chance near 2^-33 (by reasoning; no such pair was searched for). That is the kind of change that a solver makes. GMAC's bound holds for any two inputs. It needs a secret key, which
  digests that never leave the process can have, and those stored with saved files cannot. SHA-256 would cost more than the compression.
- **The bound is a row's length.** An age for each block gives the same bound, and also sends static data once in every N + 1 versions, but its chain of records never ends.
  Counting the versions that a rank borrows from would never send static data again, but bounds nothing, as ranks borrow from different ones.
- **A rank forgets all after a failed commit.** Otherwise a lender whose bytes are gone would fail every later version.
- A stream is always sent, as its digest is known only when its bytes have left. A changed block on a GPU is copied twice.

## Measurements

`bench/reuse.sh`: one rank, 200 MB of AMReX's Rayleigh-Taylor boxes, 55 MB/s to 16 nodes, TLS, the fast codec. Medians of three versions on a busy virtual EPYC.

| | Stall, s | The writer's CPU, s | Stored, MB |
|---|---|---|---|
| Off | 2.961 | 0.221 | 135.7 |
| Nothing unchanged | 2.973 | 0.242 | 135.7 |
| Every other box unchanged | 1.602 | 0.162 | 74.4 |
| All unchanged | 0.048 | 0.036 | 0 |

So digests cost 0.1 s a GB. That is hidden behind the links in a blocking commit, and is lost time in one in the background.

## An independent check

A tester (a model) ran random histories on 5 and 7 nodes, and compared every read with its own copy. They changed types, shapes and ranks under equal bytes, and mixed in boxes, aborts,
background commits, bases, older states, marks, prunes, rules and evictions. 45 times, one node or two were killed or emptied under an open version. At the end, what was kept was read from the archive
alone, and again after a recovery. All of 1,616 commits succeeded, and all of 142,000 reads were right.

| Staged | Result |
|---|---|
| Three of eight nodes fail before the lender has drained | **Every later version was aborted,** while one without `reuse` committed. That a rank forgets was not enough, as the coordinator chose the same lender again. Now none is chosen that awaits repair. Dropping it only after a failure would still have cost one checkpoint and its deadline |
| The lender is evicted, and its packs are deleted unseen | One more version commits, and its drain shows it as lost, as on a base. The next is sent whole |
| An undrained lender's shards are deleted, and its heir has borrowed nothing | The heir can be read, but is not persisted. Later versions pass both |

## Rules that the user's manual leaves out

- After N such versions in a row, one is sent whole. So a version keeps the packs of at most N older ones from a prune.
- The last version lends its bytes as a base does, and their loss is shared likewise. It must be persisted first, even if nothing was unchanged. It is not listed as the base, and its `unfit` mark does not spread. A version cannot also name a base.
- All is sent after a failed commit, and if the last version is unfit, awaits repair or has lost packs. So is every `put_stream`.
- It costs 0.1 s of CPU for each GB, and memory for the digests and index entries of the rank's last two versions.

With half of 200 MB unchanged, a stall of 2.96 s became 1.60; with nothing unchanged, 2.97 (`bench/reuse.sh`, a virtual EPYC, capped links).
