# `reuse` tied versions to lenders that it should not have

- **Found by** a tester (a model).
- **How it showed.** A version that had reused nothing waited for an unreadable one (`unreadable-lender-holds-up-a-whole-version`). Versions that overlapped went on reusing for twice the limit (`reuse-goes-on-past-its-limit`).
- **Cause.** The lender was fixed when a version opened, and its depth was counted only along committed versions.
- **Fix.** A commit drops a lender from which the index names nothing. The depth counts open versions too.
- **Tests.** `test_a_version_that_reuses_nothing_passes_one_that_cannot_be_read` and `test_the_limit_holds_if_each_version_begins_before_the_last_commits`.
