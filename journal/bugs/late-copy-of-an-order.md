# A late copy of an order undid a later one

Found by a tester (a model): R1 `late-mark-undoes-a-pin` and R9 `refused-retire-happens-later`.

**How it showed.** A client sent an order to a node that had just been paused, and then through another. When the node resumed, it passed its copy on.
An acknowledged pin was undone and a prune deleted the version; nodes retired after `retire` had exited 7.

**Cause.** Nothing told the coordinator a copy from a new order.

**Fix.** `OrderGuard` sends each order back with a turn, and carries it out only if no order with its subject has had that turn or a later one. A subject is a run's rule, a line of versions on one base, or the cluster. A refused order uses up its turn too.
A repeat of the subject's last order gets the same answer, so that thousands of ranks can give one mark at once.

Remembering random IDs for a minute was the first plan. It lets the copy of a call that gave up undo a later acknowledged call, and needs a clock. With the whole run as the subject, and a pause before each try, 24 clients that marked in loops starved each other.

**Test.** `LateCopy.OfAMark*` and `OfARefusedOrder*` in tests/unit/commit/late_copies_test.cpp, at once, after a long pause and after a failover.

**Cost.** One more round trip, with a confirmation of the term, for each order. Differing orders with one subject at the same moment may need more. `Ask` and `Answer` have a new field.
