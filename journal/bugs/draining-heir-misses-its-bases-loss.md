# A draining restart point did not share its base's loss

- **Found by** a tester (a model).
- **How it showed.** Its evicted base was purged, and the cluster stayed healthy (`healthy-while-a-draining-restart-point-is-lost`).
- **Cause.** What it borrows was checked once, when its drain began.
- **Fix.** When a loss is found to be beyond mending, the run's unpersisted restart point is checked for the packs of each version in that loss. A check of all that it borrows would take unpersisted lenders for lost.
- **Tests.** `test_a_draining_restart_point_shares_the_loss_of_its_base`.
