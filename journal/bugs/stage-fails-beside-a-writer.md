# `stage` said that a version did not fit in a nearly free buffer

- **Found by** a tester (a model).
- **How it showed.** The buffer was full of old persisted versions, and another job saved small ones. `stage` fetched parts four times, and exited 5.
- **Cause.** A writer evicted any staged copy, even a new one, before the oldest shards.
- **Fix.** While any staged copy of a version has been used in the last 30 s, all its copies go last, for writers too.
- **Test.** `Room.AWriterTakesStagedCopiesBeforeOldShardsOnlyOnceTheyAreIdle`.
- **Cost.** For 30 s after a cold restart, the job's checkpoints evict old persisted shards before the copies that it has read.
