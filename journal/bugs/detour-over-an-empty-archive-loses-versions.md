# The manual's way to keep the data of half of the folders lost versions

- **Found by** a tester (a model).
- **How it showed.** The nodes drained into the throwaway archive and evicted, so those versions were `lost` on the backup. The detour existed because of `survivors-never-start-on-a-backup`.
- **Cause.** A folder needs most nodes to outweigh an archive that does not name it, and blank nodes counted against it.
- **Fix.** `recover --yes` [admits the folders](last-folder-is-shut-out.md) whose catalog descends from the backup, and the detour is gone.
- **Tests.** `test_half_of_the_folders_go_on_in_a_backup_from_before_a_recovery`.
- **Wrong guess.** That one command would do. With two of four, `recover --yes` only admits the blank nodes. The catalog then mends itself, and needs `--older-archive`.
