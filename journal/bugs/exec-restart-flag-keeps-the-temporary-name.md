# Under `cairn exec`, any `--restart` kept a first name

- **Found by** a tester (a model).
- **Showed** as restarts that read the checkpoint before the restart point, after `new.rst` had become `state.rst`.
- **Cause:** a late rename was not saved if there was a `--restart`, as that tells the program the name. Only `{name}` does.
- **Fix:** the rule asks for `{name}`.
- **Test:** `test_a_checkpoint_gets_its_last_name` in test_exec_rules.py.
