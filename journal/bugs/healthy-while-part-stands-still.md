# Status missed one run that could not drain, and an outage after a failover

- **Found by** a tester (a model).
- **How it showed.** The cluster was healthy while another run's small versions got through (`healthy-while-one-run-cannot-drain`), and for 13 s under each new coordinator (`failover-makes-an-outage-healthy`).
- **Cause.** Health went by one meter for all runs, and by timers that each term began afresh.
- **Fix.** Any drain that has failed for 10 s on several nodes is a fault. So is an archive that a new coordinator has not heard from after a second.
- **Tests.** `DrainLanes.OneRunThatCannotDrainIsAFaultWhileOthersMove` and `AFailoverDoesNotHideAnOutage`.
- **Cost.** With a slow archive, `healthy` is false for a moment after a failover. In an outage it is still true for that first second.
- **Then.** That first second still passed for healthy. A status that has found nothing else wrong now waits for its end (`test_a_new_coordinator_calls_no_outage_of_the_archive_healthy`). The metrics do not.
  The test passed without the fix when it restarted the coordinator, so it pauses it.
