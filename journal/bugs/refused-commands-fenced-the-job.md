# A command that was refused had already taken the run

- **Found by:** a tester (a model): `refused-save-fences-the-job`, `refused-put-on-a-base-fences-the-job`, `refused-restore-takes-the-run`, `quota-refuses-a-restore`.
- **How it showed:** A mistyped `save`, a `put` on an outdated base, or a `restore --take-over` with a folder in its way did nothing, but fenced the running job for good. A full quota refused a restore.
- **Cause:** Those checks came after the claim, and the coordinator took every claim with a purpose for a save's.
- **Fix:** A claim carries its save's options, or none. The coordinator compares a named base before the claim. Ranks with folders of their own meet before a save that would fence another job. A take-over's plan looks for kept files and mount points.
- **Test:** `test_a_refused_*_fences_nobody` and `test_a_quota_refuses_no_restore` in tests/system/test_reads_and_claims.py; `AnOutdatedBaseFencesNobody` in tests/unit/commit/line_test.cpp.
- **Left:** A version that opens and is then aborted has fenced the old job. So has a take-over that meets a project quota's boundary, which only a trial rename from the staging folder shows.
