# Shards of versions in cold storage were never evicted

- **Found by** a tester (a model).
- **How it showed.** A node that had missed an eviction lost that room for good, and large saves stalled (`cold-version-is-never-evicted`).
- **Cause.** The look before an eviction needs the index, which neither tier could give.
- **Fix.** The look then adds up the sizes in the version's folder, and passes if they are just what the record says.
- **Tests.** `test_a_versions_own_cold_index_clears_it_if_its_packs_add_up`.
- **A wrong guess.** At first any cold index passed, as its shards seemed to serve no read. `test_an_index_in_cold_storage_clears_nothing` showed that they do, if the data is purged and the index is later restored.
- **Left.** The shards of a pruned base stay while its heir's index is cold, since nothing else says what the heir needs (`cold-heir-keeps-its-base-buffered`). The cure is a list of borrowed packs outside the index, which is a new format.
