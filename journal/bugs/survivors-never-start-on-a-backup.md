# With half the folders lost, the rest never start on a backup from before a recovery

- **Found by** a tester (a model): `survivors-never-start-on-a-backup`. **Open;** no fix was tried.
- **How it showed.** The whole nodes waited for ever, and both ways on that `recover` named gave up their data.
- **Cause.** Such a backup cannot confirm a folder's name, so most of all nodes must. Empty nodes count against that, since otherwise a few of a stranger's folders could start.
- **What works.** A recovery on an empty archive, and then `--older-archive`, kept every version in two tries of two. The manual has those steps.
