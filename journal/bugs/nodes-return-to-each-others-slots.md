# After a storm, nodes came back to each other's slots

**Found by** CI, which failed once in `test_the_promises_hold_under_faults[4-storm crash-all outvote]` under ASan. An earlier reading had noted that it could happen, and taken it for a mere cost.

**How it showed.** With all five nodes up, a full buffer and no archive, 63 versions stayed without any spare shard. Three nodes were full, and each "lacks room" for its shards.

**The search.** CI's summary had been cut just before the harness's verdict, so the test now puts that in its first line. What was left had 38 copies of a warning that a passing run prints about 7 times. So the cluster had served for minutes while the harness waited for something.

| Try | Result |
|---|---|
| The same seed under ASan, about 60 runs, and 25 other seeds | All passed |
| A buffer that is full from the start, about 230 outages | [Another bug](read-forgets-a-silent-holder.md) |
| The same, with pauses up to three times as long within a storm | This one, in 1 of 20 runs |

Wrong guesses on the way: a node that ASan had ended, a changed order of the status's problems, and a machine out of process IDs. That CI met this very bug is inferred from the long wait.

**Cause.** While two nodes are missed, others take their slots as second slots. A slot only lists its holders, latest first, so "A stands in for X" and "X once stood in for A" look the same. After a few rounds, a returning node was given the wrong one of two such slots, and then needed room for all its shards again. A rule that chose stand-ins so as to avoid that helped only while there was a choice.

**Fix.** The catalog notes whose each second slot is, and the node gets that one back. The old rule is gone. A node with a new disk stands in last, since it needs its room for its own shards.
Forgetting the stand-in at the return would need no note, but a commit may rest on the shards that it has.

**Left.** A stand-in keeps its copies until they are evicted.

**Test.** `StandIns.NodesReturnToTheirOwnSlotsAfterAnyStorm` in `tests/unit/commit/groups_test.cpp`. It also caught the first fix, which dropped the note of a dead node that still held another's slot.
