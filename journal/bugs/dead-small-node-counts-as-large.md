# A small node that is down counts as large (open)

- **Found by:** a tester (a model).
- **How it shows:** With nodes of 64, 64, 8 and 8 MiB and one small node killed, `advise` says that 30 MiB fit. They do not even while all nodes serve. The put waited for over 360 s.
- **Cause:** `Roster::capacity_of` takes every node that is down to be as large as the largest.
- **First fix:** It counts with the size that it last reported. `advise` was then right, but the put still waited: it was held at the room of the live nodes before it had asked for more than all could give. That is so with equal nodes too.
- **Second fix:** Ranks tell the room that their known data will need if the rest compresses alike. A version that has filled the live nodes is refused after 10 s if that passes the whole buffer.
  The estimate is safe to act on only there, since the node's return could add no more than the last twelfth of the others. Data from a pipe or from later puts is not known, so such a version waits until its `room_wait`.
- **Not chosen:** To end every such wait after a time. A version that needs only that last twelfth is saved when the node returns.
- **Left:** A new coordinator has no report of a dead node.
- **Test:** `AVersionDoesNotWaitForANodeWithWhichItCouldNotFit` in `tests/unit/commit/standstill_test.cpp`, and `test_a_put_that_can_never_fit_does_not_wait_for_a_node`.
