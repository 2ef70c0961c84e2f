# A cluster was healthy while the archive gave its log but no pack

- **Found by** a tester (a model).
- **How it showed.** No evicted version could be read, and status listed no problem.
- **Cause.** A sample that was `unavailable` only started the probe, which asks for the log.
- **Fix.** A sample that fails is tried again at once on another node. If it fails there too, it is listed and tried until it passes, and a restart point's clears `healthy`. So does a read-back that keeps failing.
- **Tests.** `LostPacks.ARestartPointThatNoNodeCanSeeIsAFaultOfTheArchive`.
