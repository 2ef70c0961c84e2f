# `--exclude` left out the checkpoint by a second reading

- **Found by:** a tester (a model), as `exclude-has-a-second-meaning`.
- **How it showed:** `save out --exclude 'out/*.h5'` exited 0 without `out/restart.h5`.
- **Cause:** Each pattern also counted as a path from the working folder.
- **Fix:** A pattern has one meaning. It is a path only if it starts with `/` or `../` and leads into DIR. If the other
  reading would match, and the first's folder is not there, the command is refused.
- **Test:** `test_a_pattern_has_one_meaning`.
- **Tried:** Using the second reading whenever the first's folder is missing would drop the checkpoint until the first
  plot is written.
