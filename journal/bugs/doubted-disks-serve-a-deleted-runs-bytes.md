# Doubted disks serve a deleted run's bytes

- **Found by** a tester (a model): `doubted-disks-serve-a-deleted-runs-bytes`.
- **How it shows.** A run is deleted, and a new one of its name persists version 1. All disks go back to before that, and the nodes start while the archive is out. `get RUN 1` gives the old bytes.
- **Cause.** [Reads by ID go on](cold-start-serves-an-older-state.md) while the catalog waits for the archive. That rests on an ID naming one state, which `rm --all` and recoveries undo.
- **Tried.** `query::Open` in `awaits_archive`, which is one line. Every read by ID then exits 6 until the archive answers or `recover --without-archive`.
  That failed six tests of the promise that such reads work, among them `test_a_version_is_restored_by_its_id_meanwhile` and `test_unpersisted_versions_are_served_without_the_archive`, so it was undone.
- **Why no fix keeps both.** The nodes see just what they see after a power cut in an outage, with the run never deleted. A deletion cannot mark a snapshot that was taken before it.
- **Ended** by [the rules on old disks and forgetful recoveries](../old-disks.md): `test_old_disks_do_not_serve_a_deleted_runs_bytes`.
