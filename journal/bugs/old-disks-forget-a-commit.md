# Old disks forget an unpersisted commit

- **Found by** reading the manual's caveats: [W11](../caveats.md).
- **How it shows.** With every disk put back and the drain blocked, `newest` goes from 2 to 1 for a new client.
- **Why there is no fix.** The disks and the archive are those of a cluster that stopped before the commit. Only a commit that waits for the archive would leave a trace, and none could then be made in an outage.
- **Test.** `tests/known_bugs/scripts/old-disks-forget-a-commit`, which is expected to fail.
