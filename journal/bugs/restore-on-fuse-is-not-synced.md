# A restore into FUSE synced nothing

- **Found by** a tester (a model): `restore-on-fuse-is-not-synced`.
- **Showed** as torn files in a folder that looked complete, after a power cut.
- **Cause:** the kernel does not pass `syncfs` to a FUSE server.
- **Fix:** there, each file is synced before its close, DIR before the move, and each folder after it.
- **Test:** `Syncer.OnFuseEachFileIsSynced`.
- **Cost:** one `fsync` for each file and folder, on FUSE only.
