# `verify` of all runs stopped at one that was deleted meanwhile

- **Found by** a tester (a model).
- **How it showed.** It exited 3, and never came to a later, damaged run.
- **Cause.** It allowed for a pruned version, but not for the listing of a deleted run.
- **Fix.** It passes such a run, unless that was asked for by name.
- **Test.** `test_verify_goes_on_past_a_run_that_is_deleted_meanwhile`.
