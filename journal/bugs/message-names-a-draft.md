# A fault in `cluster.toml` was reported for `cluster.toml.new`

- **Found by:** a tester (a model), with `cairn up` on an empty file.
- **Cause:** An edit is checked as a draft, which has gone when the user reads the message.
- **Fix:** `rewrite` names the file itself.
- **Test:** `test_a_bad_configuration_is_named_as_the_user_knows_it`.
