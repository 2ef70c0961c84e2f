# Old disks forget an unpersisted commit

- **Found by** reading the manual's caveats: [W11](../caveats.md).
- **How it shows.** With every disk put back and the drain blocked, `newest` goes from 2 to 1 for a new client.
- **Why there is no fix.** The disks and the archive are those of a cluster that stopped before the commit. Only a commit that waits for the archive would leave a trace, and none could then be made in an outage.
- **Weighed and not built.** An entry of the log just after each commit whose drain lags. It would turn the silent case into a halt while the log can be written, but not for the last moments or in an outage, and would double the entries.
- **Later.** [The bulletin](../bulletin.md) does that with one request, and the cluster halts. Only a commit in an outage, or in the last moment, stays silent.
- **Test.** `test_a_commit_that_every_disk_has_forgotten_halts_the_cluster`.
