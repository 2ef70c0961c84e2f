# Under `cairn exec`, descriptors, memory and time grew as products

- **Found by** a tester (a model): `exec-stops-at-many-files`, `exec-holds-a-descriptor-for-each-file`, `exec-gives-every-rank-all-bytes`, `exec-restart-time-is-quadratic`, `mount-swells-on-a-file-of-many-writes`.
- **Showed** as "Too many open files", as 470 MiB in a rank that wrote 16 MiB, and as a restart of 500 records a second.
- **Cause:** each file held a descriptor, each rank got all ranks' small writes, and each read went through all of a page's extents.
- **Fix:** a hard link holds the inode, which also lets NFS remove the folder of a deleted file. All ranks share one budget. A page is indexed once, and readers take turns at large ones. A writer still takes about 550 bytes for each call that does not fold.
- **Test:** `many_files`, `deleted_file_is_let_go` and `hears_no_bulk` in `test_exec_rules.py`; `WrittenFile.APageGivesOnlyTheExtentsNearARange`.
