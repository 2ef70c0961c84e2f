# The mount gave a name its former bytes

- **Found by:** a tester (a model), as `mount-shows-a-deleted-run` and `mount-gives-a-name-its-former-bytes`.
- **How it showed:** For a second after a step or an ID was saved anew, the old version was read.
- **Cause:** The kernel could keep those names for a second.
- **Fix:** It asks every time. Names within a version, and their pages, are still kept.
- **Test:** `test_a_step_that_is_saved_anew_shows_at_once`.
- **Cost:** Each path that passes through a version's name costs a question to the store. Paths from within a version do
  not.
