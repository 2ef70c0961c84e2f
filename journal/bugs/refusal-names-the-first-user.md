# A refusal named the token's first user

- **Found by:** a tester (a model): `refusal-names-the-first-user`.
- **How it showed:** Bob wrote under Ada's token, and refusals named Ada.
- **Cause:** The run's holder was set only when the token changed.
- **Fix:** It is set whenever a rank that names its user claims the run.
- **Test:** `test_a_refusal_names_who_has_the_token_now` in tests/system/test_reads_and_claims.py.
