# Ranks that filled their host's link were called dead

- **Found by** a tester (a model): `full-uplink-aborts`.
- **Showed** as an abort after 10 to 20 s, with over 1,000 changes of home.
- **Cause:** [the short timers](slow-rank-is-called-dead.md). Also, nothing bounded what all nodes invited from one host, so heartbeats were dropped among shards.
- **Fix:** a window for each host, and pulses that thin out as the line grows.
- **Test:** `test_slow_links.py::test_the_version_is_saved`, in the case `crowded`.
- **Cost:** with the new windows as a whole, the p99 of a cell read on a capped link rose from 101 to 193 ms, in one run each.
- **Design, and what was rejected:** [crowded-links.md](../crowded-links.md).
