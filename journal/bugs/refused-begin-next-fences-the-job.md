# A begin_next that was refused had taken the run over

Found by a tester (a model): `refused-begin-next-fences-the-job`.

**How it showed.** A rival's `begin_next` with take-over was refused for its unfit base just as the owner committed, and the owner was fenced for good.

**Cause.** When the next ID has moved, `begin_next` claims the run and tries again. That claim was checked only against the run's history.

**Fix.** A claim says what it is made for. One for a save passes the checks of its base and of the limit on open versions before it fences anyone.

**Test.** `Ownership.AClaimForASaveThatWillBeRefused*` in tests/unit/commit/ownership_test.cpp, which fails without the fix. In the tester's script, 500 refused calls now fence nobody.

**Cost.** Reports have a new field.
