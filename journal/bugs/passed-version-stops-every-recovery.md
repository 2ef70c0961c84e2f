# A kept place with no other record of its run stopped every recovery

- **Found by** a tester (a model).
- **How it showed.** A later version had passed an unreadable one, the buffer was lost, and a purge took that run's records. Every reader of the archive and every new coordinator then failed with "map::at", for all runs.
- **Cause.** `last_to_write` listed the runs of four sources of records, and places were a fifth.
- **Fix.** It lists those too.
- **Tests.** `Overtaking.APlaceOutlivesEveryOtherRecordOfItsRun`.
