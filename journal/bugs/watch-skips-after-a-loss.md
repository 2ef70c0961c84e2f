# `watch` skipped versions whose IDs were written again

- **Found by** a tester (a model): P6, `watch-skips-after-recovery`.
- **How it showed.** After a recovery, new versions 2 and 3 were never printed, as lost ones had been.
- **Cause.** The question for the next version had only an ID.
- **Fix.** A `Run` remembers which attempt it has shown under an ID, and the question fails with `Lost` if that is gone.
- **Test.** `test_a_watch_fails_when_a_version_that_it_has_shown_is_lost`.
- **Cost.** One field on the wire. An ID from `--after` is not checked, as nothing says which attempt it meant.
