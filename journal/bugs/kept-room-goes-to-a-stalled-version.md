# A stalled version kept other users' room for an hour

- **Found by:** a tester (a model).
- **How it showed:** A version with an hour's deadline took nearly the whole buffer and stood still. A small run's next checkpoint failed at its `room_wait`.
- **Cause:** Kept room is lent to a large version when nothing drains, and only its own deadline ended the loan.
- **Fix:** A version of a run that is over its share is aborted once it has taken no room for 60 s, if a modest run or another user lacks room and nothing can drain. That is the default deadline, on the same clock, so time for which the store holds its job back does not count.
- **Not chosen:** To keep the room always. A version that needs it could then never be saved while any small run is active.
- **Cost:** The small run can wait for a minute. A large version with a longer deadline can lose its checkpoint before that deadline.
- **Test:** `AStalledVersionGivesUpAnotherUsersRoomAfterAMinute` and `AStalledVersionThatHoldsUpNoOtherUserKeepsItsDeadline` in `tests/unit/commit/standstill_test.cpp`.
