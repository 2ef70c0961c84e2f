# A cluster with no archive was called healthy

- **Found by** a tester (a model): MO1, NO6, `healthy-with-no-archive`.
- **How it showed.** With the archive gone for 30 s, status listed no problem. It was still healthy when a version could not drain.
- **Cause.** A node reports only a fault that the others do not share. Failed audits and samples were dropped, and the drain's trouble was left out of `healthy`, so that `wait` would let nodes restart in an outage.
- **Fix.** A failed audit or sample starts the probe that a standing drain already had. If no node gets an answer for 7 s, or the drain has stalled with a failure, or for a minute without one, the cluster is not healthy.
  `wait` and `up` go by `buffer_healthy`, which is the old test. The metrics had nothing for an idle or waiting cluster, so they get `cairn_archive_fault`.
- **Rejected.** Reporting the failed audit itself. One node's fault would pass for an outage, and the report would outlast the outage by 10 s.
- **Test.** `test_an_idle_cluster_without_its_archive_is_not_healthy_but_can_spare_a_node`.
