# A purge of empty folders closed a shared archive to its group

**Found by** a tester (a model): `purge-of-empty-folders-unshares-the-archive`.

**How it showed.** After `chmod -R g+rX` and `find ARCHIVE -type d -empty -delete`, new files had mode 0600. The group could read no version, since it could not read the log's last entry.

**Cause.** Only the mode of `.Uploads` said that the archive was shared. That folder is empty between uploads, and was made again with 0700.

**Fix.** It is made with the mode of `log/`, by the same rules: a mode that lets everybody in, or that is only an access list's mask, shares nothing.

**Test.** `APurgeOfEmptyFoldersNeitherEndsNorStartsTheSharing`.

**Not covered.** An access list on `.Uploads` is not brought back. If only `.Uploads` was closed and `log/` was left open to the group, such a purge shares new files again.
