# A version of 0.3.0 or earlier went with its entry of the log

- **Found by** a developer (a model), as what [the copies of records](lost-entry-costs-a-version.md) left open.
- **How it showed.** After the loss of an entry and of every catalog, `recover` could only name the version's folder.
- **Cause.** A record was copied only when its version was persisted, and those releases made no copies.
- **Fix.** The check of the log reads every entry anyway. If a cluster of those releases has written any, it lists the copies and writes those that lack.
- **Test.** `test_a_version_of_an_earlier_release_comes_to_outlive_its_entry`.
- **Cost.** One small object for each old version, and on such an archive one more listing in each check.
- **Not possible** if the entry was lost before this release ever served from the archive. The packs have no run, ID or root of the index; only the record had those.
