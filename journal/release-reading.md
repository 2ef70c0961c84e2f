# Reading 0.5.0 for losses

A tester (a model) who wrote none of the code read the places where this release's features meet. It looked only for a confirmed version that is lost or mixed, for wrong bytes, and for
a restart that silently gets the wrong version. Four doubts were real. All four need a run that was deleted and whose name was used again.

## What was wrong

| Doubt | Staged | Result | Now |
|---|---|---|---|
| `save --base` compares with its base before it begins, and then names only the ID | The save was stopped in its scan. The run was deleted, and another folder saved under that ID | **Exit 0, and the version had the other folder's bytes** | Once its version is open, it checks that the base is the one that it compared, or exits 7. So does `rewind` |
| Ranks of `restore newest --archive` agree only on an ID | Rank 0 waited while the run was deleted and written again. The old packs were put back, as if their sweep were slow | **Both exited 0, with two files of each run** | They agree on the ID and the time of opening, or exit 7 |
| A recovery can leave two lives in one run, and the next buries the earlier | A backup from before the deletion was copied over the archive, and recovered from. Then came `rewind` to an old version, `rm` of that one, and a second recovery | **The restart point lost its packs.** Its base had gone to a grave, where the search for strays saw no heir | All that a recovery leaves in a run joins its latest life. A base of a version that stays is never buried |
| One ID has records of two lives in one incarnation | A unit test, in which the log lacks the deletion and only a node's note has the new run's commit | The deleted version kept the ID. The commit was given up, and named | The later life wins |

The tests are in `test_name_used_again.py` and `lives_test.cpp`. By the code, the first fault could also follow a lost ID that is written again, which was not staged.

The second at first seemed sound, twice: a small run's packs were swept before rank 0 read, and then four small files all fell to one rank.

For the third, taking the records' copies as proof of a later life too would have kept the lives apart from the start. But it would delete a backup that someone has just put back to undo an `rm`.
Taking the highest life of all in `life_of` would have protected only the name's next run.

## What held

Each ran on a local cluster, and compared the bytes that it read back with those that were put.

| Doubt | Staged | Result |
|---|---|---|
| A sweep misses what is borrowed through lenders and copies | Six versions with `reuse`, three rewinds, of which one to a copy, and a rule of 1 s that left only the last. Then a failover and the loss of the buffer, each with time for a search for strays | Whole |
| Age and `rewind` take what an overtaken version needs | Three nodes were down under versions 1 and 2, and 3 passed them. Then a rule of 1 s and a rewind to 3. The nodes came back, or were wiped, or came back after all catalogs were deleted | `rm` was refused. 1 and 2 stayed until they were persisted, or were named as lost. The restart point was right |
| A recovery in the middle of a deletion revives versions without their lenders | 199 versions with `reuse`. All nodes were killed and wiped after two of the deletion's entries. Then `rm` again, a new run, a prune and another recovery | The 71 that came back were whole, and so was the new run |
| An older archive brings a deleted run's versions or rule into the new one | `recover --older-archive` on a backup from before the deletion, and then the loss of the buffer | Only the new run's versions, and no rule |
| Reused blocks name a segment's old place, or are evicted | Two nodes were paused under the lender. With the drain held, a third was wiped, another run pushed the lenders out of the buffer, and the coordinator died | Whole, also after a prune |
| A replaced rank's keys reach the index, or its digests the next version | A finished rank was stopped, all nodes restarted, and another process took its place with other blocks | The version had the second's blocks. The first was refused, and reused nothing in the next |
| A background commit of `cairn exec` meets a failover or a takeover | A rank was stopped with its checkpoint spooled, and the coordinator killed, with and without `rewind --take-over` | Whole after the failover. After the takeover it was aborted, and the job failed |
| `cairn exec` cannot restart from a copy | h5py with a spool, a rewind to step 1, a prune and the loss of the buffer | The copy and the next checkpoint were as in the first run, byte for byte |
| A mount's caches serve a deleted version under a new one's name | `rm` and a new save under a mount of the cluster and one of the archive | New bytes by name. An open folder gave old bytes or `EIO` |

## Only read

| Doubt | Why it is none |
|---|---|
| The host's proxy serves a deleted version | It keeps nothing, and a request names a shard by its transaction |
| A pickled handle opens the new run's version | It compares the job, the attempt and the time of opening |
| A late copy of an order sets the old rule on the new run, whose revisions start again | `Remove`, `Prune` and `SetRule` share one subject in `replay_guard` |
| A segment that is placed anew twice mixes shards | A shard's ID then includes the count of data shards, and equal counts give equal bytes |
| An early index outlives revised keys | The receipt's `revised` voids the build, and a home passes it on only with those keys |

## Changes that nobody else had checked

| Change | Verdict |
|---|---|
| Simulated ranks keep the node that answered (`tests/sim/user.cpp`) | Right, and as strict. `Session` keeps its contact too. No demand or limit changed, and half of the tries at a dead node still wait |
| `file_writer` notes its calls, and puts pages last | Right, and as strict. It is the order of `cairn exec`, and every byte is still compared |
| The harness lets the archive note blank folders before `crash-all` empties a disk | Right. The draws keep their order, and no check changed. Uploads pass for that moment, so that one crash may meet fewer unpersisted versions |
| Merging `Nemesis.blank` into that | Not done, as they differ. `blank` lets uploads pass for the rest of a third wipe and waits for nothing, so that node may have to wait. The other waits, and rejects them again before its fault |
| `Record.life` | Needed, but it took each run to have one life; see above |
| `NodeFacts.wall` | Right. One wrong clock of three or more cannot move the median beyond the others. A coordinator within a minute of it uses its own, so an age may be two minutes off |
| `Report.source_txn`, `NextStep.opened_txn` | Right. They only take away a claim to have read. A `Store` that read a higher ID of the deleted run counts only its last read of the new one, which can cost a refusal |
| Only a drain that could not read lets a later version pass | Right, and stricter: four unit tests cover both halves of the one that they replace, and the simulator now checks the order. The overtaking trials above held again. A version that lacks one dead node and two wiped disks should still hold up later ones until that node is back or given up, which was only read |
