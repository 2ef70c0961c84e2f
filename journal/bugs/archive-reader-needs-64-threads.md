# A small read of the archive alone needed gigabytes of address space

- **Found by:** a tester (a model), as G8.
- **How it showed:** `cairn get --archive` of 1,000 bytes failed with `bad_alloc` under `ulimit -v 1000000`.
- **Cause:** The log is fetched on up to 64 threads, and each maps a stack and a heap of 72 MiB together.
- **Fix:** Under a limit, extra threads take at most half of the address space that is left.
- **Test:** `test_the_archive_alone_is_read_in_little_address_space`.
- **Cost:** Fewer requests at once under a low limit.
