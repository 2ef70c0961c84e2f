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
`net` and `catalog` were not read. `store`, `archive` and the codecs had [a second review](#second-review-the-insides).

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
| Space after a lost heir | By reading, packs that were spared for an heir seemed to stay if that heir is then lost. When tried, [it could not happen](bases-and-pruning.md#wrong-guess-a-lost-heir-leaks) |

## Second review: the insides

It read `store`, `archive`, `format` with the arrays and codecs, `base`, `monitor`, the client's `read`, `array`, `api`
and `c`, and both bindings. Then it used the product on inputs that no test had.

### Bugs

Each has a test that failed before its fix, but for `numpy.True_` and the status fields, which were first seen by trying
and by reading.

| Bug | Cause | Test |
|---|---|---|
| A read from an exit handler or a static's destructor crashed, if that thread had read before | The codecs' scratch memory was `thread_local`, and those objects are destroyed first | `tests/installed/c/process.c` |
| A node's new shard folder was not synced into its parent, and had mode 755 | `DiskSet` made it to measure its file system, so the code that makes it durably found it there | `DiskFolders.NewOnesAreDurableAndPrivate` |
| One folder under two names got two stores | The configuration compares only the text of paths. By reading, their serials clash at the next start | `DiskFolders.OneUnderTwoNamesIsRefused` |
| A disk that evicted its last file of a version left no trace on the node | The marker went with that file. By reading, `ls` could then say `buffered`, and `stage` do nothing | `DiskSet.WhatOneDiskHasWhollyEvictedIsTrimmedOnTheOthers` |
| Python saved a masked array's hidden cells as data, and a `datetime64` as 8 bytes | It looked only at the buffer. Indexing an `Array` gives masked arrays, so copying one with gaps would do it | `test_a_mask_or_a_unit_of_time_is_not_dropped` |
| `numpy.True_` was the index 1 | NumPy 1 gives it an `__index__` | `test_bad_reads_name_their_cause` |
| `10Gib/s` and `800Kb/s` were read as bytes | Only `Mb/s` and `Gb/s` were refused | `Units.Rates` |
| Only C++ had `advance`, and Python's status lacked six fields | The bindings had fallen behind | `errors.c`, `versions.f90`, `test_runs.py` |

C and Python each had a source for strided puts; `source_in_c_order` now serves both. The 40 longest of the 78 repeated runs
of lines were declarations, lists of fields and Fortran's argument boilerplate, and were left.

### Tried without a finding

| What | How |
|---|---|
| Python against NumPy as the model | 1,879 versions and 51,391 slices: 1 to 8 dimensions, all ten types, seven kinds of data, any strides on both sides, coordinates at both limits, bases, erasures, prunes and eviction. 822 of the versions had a dead node |
| Over 4 GiB in one piece | From Python: a block, a reversed one, a stream, a box of one row and one in Fortran order, 20 GiB from one rank. From Fortran: a string, and a box within ghost cells. Through `get`, `put`, `restore` and `save`. All mostly zeros |
| The host process | Floating-point traps, a signal every 200 µs without `SA_RESTART`, and `INT64_MAX` for each time limit |
| The budget | With 16 MiB, strided puts and reads of 488 MiB raised the peak memory by under 40 MiB |
| 55 variants of the two configuration files | 12 were refused, each for a cause that the message names or locates. Four changed the secret's own text. The rest gave the expected result |

### Seen by reading, and then reproduced

| Bug | Fix | Test |
|---|---|---|
| `buffered` added up bytes, parity included. A version with a segment on three wiped nodes of 17 was listed as buffered, and `stage` did nothing. Staged bytes were likewise counted without asking which segments they were | Sums of hashes in the record, and a survey when they differ | `test_three_of_many_nodes_take_a_version_out_of_the_buffer` |
| A node's reserve was a 24th of its configured capacity. On a file system smaller than that, it took no shard while any version was unpersisted, and the second version was aborted as full | It is a 24th of what the working disks can hold | `test_a_small_file_system_keeps_a_reserve_of_its_own_size` |
| C and Fortran lacked `agreed` and six fields of the status | Added at the structs' ends | `versions.c`, `versions.f90`, `abi.c` |

No count of bytes can settle `buffered`. Comparing disk bytes with the footprint fails too: shards that repair has moved are
there twice, and can make up for missing ones to the page. Surveying always would cost the lab's versions 80 million lookups each.

`cairn ls` on six local nodes, on a busy machine, one run each:

| Versions | Before | After | Before, one node dead | After, one node dead |
|---|---|---|---|---|
| 10,000 small ones, 44 of them buffered | 0.25 s | 0.26 s | 0.19 s | 0.25 s |
| A chain of 3,000 on bases, all buffered | 3.9 s | 0.68 s | 4.0 s | 0.78 s |

The chain gains because 16 indexes are now read at once.

The simulator could repeat a key, but its oracle did not know, and no build failed after storing its index, as one that finds
overlapping boxes does. Both flaws now come in every kind of seed. A flawed version must never commit, and its ranks must be
told "aborted" with the cause. With one failure, nothing else may end it. Seeds 0 to 4,999 pass, with about 5,800 such aborts.

| Planted bug | Failing seeds |
|---|---|
| The coordinator retries a build that found a flaw | 36 of 300 |
| It does so only after an earlier build has failed | 2 of 5,000 |
| It passes on the build's code, `invalid`, in place of `aborted` | 114 of 300 |
| One node's builds, in the model, skip the check of boxes | 38 of 300 |

### Left

| What | Why |
|---|---|
| A survey of a very large version is slow | It asks about 2,048 segments a round, and the lab's versions have 5 million. It was not timed at that size. It happens only while a version is nearly whole, or if its record has no sums |
| An unpersisted version is listed as buffered whenever a node is silent | Nothing evicts it, and `status` reports its exposure |
| The status in C and Fortran has no activity | `cairn status --json` has it |
| Fortran cannot write a version ID of 2^63 or more, or use one as a bound | It has no unsigned integers, and a mistaken -1 would take the run's last ID. It names an existing version by the same 64 bits; `languages.f90` checks both |
| The simulator's boxes have no coordinates | It models what the protocol sees of them. The fault harness and the checker have real ones |
