# The catalog trusted pages whose sync had failed

- **Found by** a tester (a model): S20, `catalog-trusts-a-failed-sync`.
- **How it showed.** After one failed sync and a later crash, three acknowledged versions were gone, with status healthy.
- **Cause.** SQLite was opened again, read the unwritten page from the kernel's cache, and appended behind it. After the crash its log ended at that hole.
- **Fix.** Each opening syncs both files and drops their cached pages, and then checkpoints into an empty log. Dropping is only advice, so both are done.
- **Test.** `SqliteStore.NothingRestsOnTheLogOfAnEarlierOpening`.
- **Cost.** A checkpoint at each opening. A copy of the catalog on a disk that takes no writes does not open until it does.
