# `persist` said True although its own check had failed

- **Found by** a reader of the code (a model).
- **How it showed.** A job asked twice within seconds, and the archive went away in between. The second call's check failed, and it returned True.
- **Cause.** `check_anew` fell back on the earlier call's success whenever it had none of its own, and could not tell a failure from a check that had not ended.
- **Fix.** The earlier result counts only if no check has ended during the call.
- **Tests.** `test_persist_takes_no_earlier_success_for_a_check_that_fails`.
