# `put --base step:N` built on a version of another step

- **Found by** trying a lead that had been dismissed by reading.
- **How it showed.** A `put` was paused after it had found step 2 as version 2. That was lost in a recovery, and written again as step 9. The `put` exited 0 with step 9's blocks. Deleting the run does the same.
- **Cause.** The command sends only the ID. The coordinator checks that the ID is still the one for its step, but takes the step from the record that it has now. `--erase` had checked its names against the old version too.
- **Fix.** Once its version is open, it checks that the base is the one that it looked up, as `save --base` and `rewind` do.
- **Left.** Finding the step and opening it are two requests in a row, as in every command that takes a step.
- **Test.** `test_a_put_does_not_inherit_from_a_base_that_it_has_not_looked_up`.
