# Reads failed where one node could find packs but not read them

**Found by** a tester (a model): `one-node-cannot-read-packs`.

**How it showed.** A fifth of the reads of an evicted version exited 6 after 60 s.

**Cause.** The node's probe only asked for the size of a log entry. And the reader asked the owner three times, for 20 s each.

**Fix.** The probe also reads a byte where a read has failed, and asks other nodes to. The owner has two turns, like the others.

**Test.** `test_reads_and_drains_go_around_a_node_with_a_bad_mount`.

**Wrong guesses.** At first only readers' fetches reported their failures, and the new test failed in `evict`, whose read-back met the same node. Now the archive itself reports them.
To leave a node after one long failure would have undone [the wait for a slow archive](slow-first-byte.md), since each node doubles only its own patience.
