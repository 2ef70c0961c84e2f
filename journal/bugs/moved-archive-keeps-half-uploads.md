# A copy of the archive kept half uploads for good

- **Found by** a tester (a model).
- **How it showed.** After a move during a drain, `.Upload-*` files stayed in `data/` when their version was pruned.
- **Cause.** They are found through links in `.Uploads`, which a copy leaves out.
- **Fix.** They go with the last pack of their folder. A live upload that this hits is tried again.
- **Test.** `Directory.ThoseThatACopyTookAlongGoWithTheirFoldersLastPack`.
- **Rejected.** Excluding them in the manual, which helps no existing script or other tool.
