# A branch continued another version than its job had read

- **Found by:** a tester (a model): `branch-on-a-base-keeps-the-bad-step`, `step-reset-abandons-what-was-restored`, `branch-after-get-continues-another-version`.
- **How it showed:** A job went back and saved with `branch`. The blown-up version became the parent, or the whole run was abandoned, and `--keep-last` deleted the good versions.
- **Cause:** Guesses outranked what the store had seen. The base of `save`, which only spares bytes, came before a restore. A restore of a higher step was ignored, and a `get` of an older version was not recorded.
- **Fix:** [Rule 1](../history-rules.md). A command says what its base is to it, a restore counts whatever its step, and every `get` in a batch job is recorded.
- **Test:** `ABaseThatOnlySparesBytesIsNoParent`, `ABranchContinuesWhatItRestoredWhateverItsStep` and `ABranchContinuesWhatItsJobGotAfterTheRestartPoint` in tests/unit/commit/line_test.cpp.
- **Wrong guess:** The trial patch kept a job's highest `get`. But a job reads the restart point before it finds that it must go back.
