# A read counted though it had failed, or was forgotten though it had not

- **Found by:** a tester (a model): `failed-get-counts-as-a-read`, `save-after-a-failed-restore-mixes-steps`, `batch-restore-forgets-its-token`, `reader-of-a-lost-id-passes-for-its-successor`.
- **How it showed:** A fresh start passed after a `get` that exited 3, and a mix of two steps after a restore that failed in one rank. A read of a lost version counted for the next with its ID. Ranks under `ssh` were refused after their script's restore.
- **Cause:** A read was noted before its first byte, by any one rank, by ID alone, and in a batch job without its token.
- **Fix:** It is noted after the last byte of the last rank, with its transaction and token. Until then the job's folders count as torn. A lost version counts as beyond the restart point only if that is older.
- **Test:** `test_a_failed_get_is_no_read`, `test_a_restore_counts_once_all_ranks_have_finished` and `test_a_batch_jobs_restore_counts_for_its_token` in tests/system/test_reads_and_claims.py; `AReadOfALostVersion*` and `ALostVersionDoesNotLie*` in tests/unit/commit/line_test.cpp.
- **Left:** The rank whose own folder is complete still exits 0. A program's `restart` counts at once, as the store cannot know which keys it needs.
- **Second cases,** by a tester (a model) of the fix: a fast rank was refused while a slow one still restored. A save of several ranks is now judged hopefully as it opens, and strictly at its commit, so after a failed restore it may have fenced the old job: `test_a_rank_may_begin_while_another_restores`.
