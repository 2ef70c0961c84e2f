# Design review: one block, one box and one file, there and back

## The problem

Arrays, bases, pruning, trees of files, credentials, changes of the nodes and monitoring were added side by side:
16,363 lines in 385 files of `src` between 5884eaa and a8f44bf. Each was tested alone. Nobody had read the joins.

## What was followed

| | Through |
|---|---|
| A block | `writer`, `intake`, `packer`, `key_list`, `segment_writer`, `shard_sender`; `gate`, `shard_service`; `relay`, `admission`, `decision`, the indexer; `drain_plan`, `drain`; `retention`, `sweep_plan`, `sweep`; back by `version_reader`, `frame_reads`, `segment_reader`, `shard_fetch`, `stager` |
| A box | `cell_map`, `box_key`, `overlay`, `tree_builder`, `array_table`, `overlap`; back by `box_tree` and `array_reader` |
| A file | `scan`, `shares`, `save`; back by `saved_tree`, `wanted`, `fill`, `staging`, `place` |

That is all of `src/commit`, `src/node` and `src/files`, and `src/client` without its C interface. The insides of
`net`, `store`, `archive`, `catalog` and the codecs were not read.

## Bugs

Both lay where two features meet, and each has a test that failed before its fix.

**An erased file came back.** `save` stores a large file as pieces under other keys, and `put --erase PATH` erased only
the key PATH. So it succeeded and left the file there. A `put` of that path only hid the pieces, so a later erasure
brought back the bytes from before the put. Whether a file is cut depends on the rank count, which made this
unpredictable. `cairn put` now erases a path's pieces too. Doing that in `Transaction` would cover programs as well, but
every put on a base would then read the base's index, and the library would have to know the format of trees.

**A prune was never logged or counted.** The log and the metrics handled the state, and the manual listed it. But only
`announce` made events, and a prune has nothing to announce to the nodes. Saving with an event is now a step of its own.

One planted bug of the fault harness had also stopped fitting the source, unnoticed. A test now applies each.

The sweep was the first suspect, since it alone deletes saved data. It was traced, on paper, for a base and its heir pruned in either
order or at once, a lost heir, a late task and a recovery in between. None of these deletes a pack that is needed.

## Removed and split

| Was | Is | Lines of `src` |
|---|---|---|
| Three wrappers of CRC32C, two `Descriptor`s, three interruptible sleeps | One of each, in `base` | +71 −111 |
| `answers.cpp`, 262 lines. An archive with no cluster built a roster, a task board and four plans to answer six lookups. Each step ran the whole drain plan twice | `answers` 141, `lookups` 94, `loss` 40. The archive needs only a ledger. A step collects a publication first, and plans once | +267 −188 |
| `indexer.cpp`, 284 lines. One check stood twice in `segments_of`, the second time unreachable | `indexer` 98, `ranges` 113, `merge` 54, `page_writer` 45, in `node/index` | +404 −332 |
| 52 files side by side in `src/client`; `tiers.cpp` and `segment_reader.cpp` had two jobs each | 10, and `write`, `read` and `tiers`. `files` no longer includes anything of `client`. `attempt` takes work that returns nothing | +389 −341 |

So the source grew by 159 lines, mostly in new headers. Its median file has 59 lines, and the largest 369.

There was no cycle between folders. Nothing enforced that, since every library has all of `src` on its include path;
`scripts/check-layers.py` now does. Counting the uses of each name that a header declares found no dead function but
`view_run`, which the fuzzers and benchmarks use. A search for runs of six repeated lines found 76 pairs of places, of which
only four were the same to the letter. It found none of the duplicates above, which were written independently.

## Left

| What | Why |
|---|---|
| `Pool`, `WorkPool` and `Crew` | `Crew` is fork and join on a `Pool`. A `Pool` serves owners in turn and drops its jobs at a stop. A `WorkPool` serves by priority and must finish every job, as each has a caller waiting. One class would need both as options |
| The simulator's own office, tasks and housekeeping | The node's versions block on threads, and the simulator's must stop between steps. The state machines are shared, but the choice of what to sweep and the search for a vacancy are written twice, and only system tests run the real ones |
| 72 files in `src/commit` | They share one `CoordinatorState`, so subfolders would suggest borders that are not there |
| `commit::wall_time` | It is the one clock in that folder. Only nodes and commands call it |
| `cairn up` looks for the words "cairn recover" in a node's problem | It should be a field of the status, which is a change to the public interface |
| The catalog's CRC-32 | It is another polynomial, and stored |
| Space after a lost heir | Packs of a pruned version that were spared for an heir stay in the archive if that heir is then lost. This was seen by reading, and not tried |
