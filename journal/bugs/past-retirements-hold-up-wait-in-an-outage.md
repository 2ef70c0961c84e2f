# Past retirements hold up `wait` in an outage

- **Found by** a tester (a model).
- **How it shows.** Two of seven nodes died and were retired, and a finished run's restart point passed its check. In a later outage the coordinator restarted, and `wait` exited 6.
- **Cause.** (read, not traced) Nothing stores that the check has passed, so each new coordinator doubts the version again. Its repair cannot fill retired slots, and since the fix for retirements in an outage that holds up `wait`.
- **Open.** This is a regression, and is kept since undoing that fix would bring back a loss. To record checks in the catalog would cure it, and changes a stored format.
- **Test.** `past-retirements-hold-up-wait-in-an-outage` in `tests/known_bugs/scripts`.
