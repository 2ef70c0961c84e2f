# A version was persisted though its packs' folder was never synced

- **Found by** a tester (a model): `persisted-without-sync`, `pack-folder-never-synced`.
- **Showed** as exit 0 from `persist` after every sync had failed, or a node had died before it.
- **Cause:** the next try skipped a pack of the right size, and with it the sync.
- **Fix:** a pack that is already there counts only after its folder has been synced.
- **Test:** `test_archive_files.py::test_a_version_is_persisted_only_after_its_folder_is_synced`.
- **Cost:** none recorded.
- **Design, and what was rejected:** [lost-packs.md](../lost-packs.md).
