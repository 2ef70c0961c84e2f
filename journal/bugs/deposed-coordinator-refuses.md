# A deposed coordinator denied a committed base

Found by a tester (a model): C17 `cut-off-coordinator-denies-a-base`.

**How it showed.** A coordinator that was cut off from the other nodes told writers "not found" of a base that its successor had committed.

**Cause.** Answers waited for a confirmation of the term, but refusals travel in rulings, which did not.

**Fix.** A step that refuses a party holds its rulings until the term is confirmed (`Outbox::confirm_first`).

**Test.** `OneTerm.ARefusalWaitsForProofOfTheTerm` in tests/unit/commit/late_copies_test.cpp.

**Cost.** A refusal, and the rulings behind it, wait for one round of the catalog.
