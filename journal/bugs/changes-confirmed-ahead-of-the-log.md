# Marks, rules, quotas, credentials and prunes were confirmed in silence while the archive lacked them

- **Found by** a tester (a model).
- **How it showed.** `mark-in-an-outage-is-confirmed`, `persist-returns-before-its-mark`, `unfit-mark-misses-late-heirs`: after the buffer's loss, an unfit version or its heir was the restart point.
- **Cause.** Five callers each waited in a way of their own, and three dropped the result. `mark` waited for the base alone, which went first. `persist`, `prune` and `set_retention` did not wait.
- **Fix.** `Session::confirm_logged` serves all commands and languages. It waits while the number of the run's unlogged changes falls, and warns after 2 s without that. Marks go newest first, and `persist` waits for its version's.
- **Tests.** `test_changes_that_the_archive_lacks_are_not_silent_*`, `Site.AMarkIsConfirmedOnlyOnceItIsLogged*`, and the simulator.
- **Not chosen.** An error would end a job that sets its rule at the start, in an outage that it could otherwise work through.
- **A second case.** A `revoke` that waited through a recovery took the new catalog's word, and exited 0 though the revocation was lost. Only the catalog that took a change now confirms it: `test_a_new_catalog_does_not_confirm_*`.
