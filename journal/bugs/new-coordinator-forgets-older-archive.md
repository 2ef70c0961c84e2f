# A new coordinator forgot `recover --older-archive`

- **Found by** a developer (a model).
- **How it showed.** If the coordinator changed before the archive had taken an entry, the command exited 6.
- **Cause.** The order is only in the coordinator's memory, and the command gave it once.
- **Fix.** The command repeats it until a coordinator has read the archive and finds nothing left to take.
- **Test.** `test_the_order_outlives_its_coordinator` in `test_discarded_versions.py`.
- **Cost.** If the cluster has not reached its archive since it started, the command waits for its timeout instead of being refused.
