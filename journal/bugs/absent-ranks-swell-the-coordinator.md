# Ranks that had not come took the coordinator's memory

- **Found by** two testers (models), one by reading.
- **How it showed.** Some hundreds of open versions, each with only the last of 800,000 ranks, took 8.6 GB.
- **Cause.** Three tables reached up to the highest rank that had come: 9.7 MB for each such version.
- **Fix.** The stored bytes are in the rank's own entry, the admitted ranks in a sparse set, and the places in pages.
- **Test.** `LargeVersion.TakesLittleMemoryForRanksThatHaveNotCome`. Under a sanitizer it cannot see the heap.
- **Cost.** One more load for each lookup of a rank, and a binary search for each admission. Not measured.
