# `save` dropped and `restore` deleted a user's `.cairn-restored-from`

- **Found by:** a tester (a model), as `restore-deletes-a-note-named-like-its-own`.
- **How it showed:** Both exited 0.
- **Cause:** Three places went by the prefix alone.
- **Fix:** src/files/own_names.cpp matches the whole form, also for `.cairn-extra-N`.
- **Test:** `test_names_that_only_start_like_a_restores_are_the_users`.
