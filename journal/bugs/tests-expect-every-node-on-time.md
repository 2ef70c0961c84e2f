# Tests expected every node to be on time

**Found by** running tests while single nodes were paused at random for up to 0.3 s, and by reading.

**How it showed.** `test_old_contents_below_the_mount_points_do_not_serve` waited in vain for a fourth node to name its bare folder.

**Cause.** The fault was in the test. Three nodes had elected, learned of their mounts from the archive and stopped, all within 0.2 s.
The fourth started after that. It cannot serve alone, and learns of its mount when another node is back.
The old contents were also sometimes copied before the nodes had written their maps. They then counted as new folders, which is another test's case.

**Fix.** The test waits for the maps, and starts three nodes first. It demands the same refusal of the fourth once those are mounted.

**Test.** With the fourth node 2 s late, the old order failed in four of five runs. In the fifth the folders counted as new.

**Cost.** None.

**Also,** more tests [trusted one look at `cairn status`](tests-take-one-look-at-status.md), and now look again while a node is late.
Five failed when nodes were paused for 1.6 s just as they asked. Two waits for the end of a repair would have ended on a status with no coordinator, whose count of repairs is 0.

**`test_recover_does_not_go_on_from_an_old_copy`** failed once, as its misled node was not yet listening. The next node then recovered from the right archive, where the test expected a refusal.
A start 0.7 s late repeats that. The test now waits for all nodes, and passes with that delay. Its assertions are the same.
