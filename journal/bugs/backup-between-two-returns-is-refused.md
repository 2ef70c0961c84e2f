# After going back twice to one backup, a backup from between cannot be taken

- **Found by** a developer (a model): `backup-between-two-returns-is-refused`.
- **How it shows.** The nodes exit 7, and say that their folders belong to another cluster than the archive.
- **Cause.** Both recoveries saw the same archive and empty disks, so both took the same incarnation.
- **Why it stays so.** It is now [the rule](../ancestors.md). The two catalogs number their transactions alike, so their versions have the same folders under `data/`, and one cannot go on in the other's archive.
  That backup is also just what [a cluster recovered from a copy](older-archive-takes-a-twins.md) leaves. An empty archive keeps the catalog, and empty folders go back to that backup.
