# Eviction for room took the last copy of packs that had just vanished

**Found by** a developer (a model), who noted it in the manual.

**Cause.** Nodes evict persisted versions by themselves, and the archive was sampled only every 10 s or more, 16 runs at a time.

**Fix, in part.** Each time writers fill a sixteenth of the buffer, the restart points that will be evicted next are sampled at once (`sample_next_evicted`).

**Why not whole.** Packs can vanish between any look and the eviction, or just after it, with the same result. To wait for a look would also stop all commits in an outage of the archive.

**Test.** `LostPacks.ARestartPointIsLookedForBeforeWritersPushItOut`.

**Cost.** Up to 256 samples for each filling of the buffer.
