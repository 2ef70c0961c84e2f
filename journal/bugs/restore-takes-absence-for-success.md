# `restore` exited 0 with other files than it named, or undid work

- **Found by** a tester (a model): F1 to F4, F8, F22; `restore-twice-at-once`, `per-host-rank-returns-early`, `late-rank-undoes-work`, `restore-joins-another-restore`, `restore-on-nfs-stays-incomplete`, `late-rank-in-read-only-folder`.
- **Showed** as missing files, another version's files, a late rank's old files over new ones, ranks that did not wait, and a mark that stayed.
- **Cause:** the staging folder's name had only the token, its absence meant success, and a host's other ranks never looked at it. Its removal failed in silence while a file in it was open.
- **Fix:** the name has the run and version, and success is [a record](../restore-record.md). A restore that was overtaken fails. No file is held open.
- **Tests:** `test_restore_meeting.py`; `StaleNames.AStagingFolderThatVanishesIsNoSuccess`.
- **Cost:** `.cairn-restored-*` stays in DIR while a rank has not come. A rank that is later than `--deadline` is refused.
