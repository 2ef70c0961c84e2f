# Versions that a backup lacked stayed `persisted` after the restore

**Found by** a tester (a model): `older-archive-forgets-to-drain`.

**How it showed.** After `recover --older-archive`, status was healthy and `wait` exited 0, though only the buffer had the later versions. Writes then evicted them.

**Cause.** Only the samples noticed, at 16 versions in 10 s. And a coordinator that had found its archive behind at its start made no look before an eviction.

**Fix.** Taking an older archive sets `log_lacks_records`, which outlasts a failover and shows as a gap. The gap is mended only after a look for the versions that were persisted last
(`archive_review`): a buffer's worth, and on until 64 in a row are whole. Looks before an eviction now run while the archive is behind.

**Tried.** With a node down, the look for an evicted version never ended, as that node might have had its index. An index that the archive lacks is now a finding in any case.

**Test.** tests/system/test_older_archive.py.

**Cost.** The gap lasts as long as those looks, also after a founding that missed records.
