# `recover` forgot fences, and marks that the archive lacked

- **Found by** testers (models): P20, P21; `recover-forgets-fences`, `recover-forgets-unfit-mark`.
- **How it showed.** A fenced job saved above its successor. A restart took a version that had been marked unfit while the archive was away.
- **Cause.** Both were only in the catalog.
- **Fix.** Each record names its job, and each change of owner fences the last, so the fences are worked out from the versions. That holds for older archives too. Every node notes a mark until the log has it, as it notes a commit.
- **Test.** `test_a_job_that_another_has_followed_stays_fenced`, `test_a_mark_that_the_archive_lacks_outlives_the_catalog`.
- **Cost.** A small file on each node for each mark, for a moment. Two more fields in `Fate`.
- **The fix fell short** where no version shows the fence: see [lost-catalogs-forget-a-fence](lost-catalogs-forget-a-fence.md).
