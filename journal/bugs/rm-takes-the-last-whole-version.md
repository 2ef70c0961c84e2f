# `rm` took the last whole version

- **Found by** a tester (a model): EV10, MA21, RM1, `rm-takes-the-last-whole-version`.
- **How it showed.** Versions 2 and 3 shared a pack that had been lost unnoticed. `rm run 1` exited 0, where a prune would have spared it.
- **Cause.** `rm` looked at one fallback. If that proved lost, it trusted the next unseen.
- **Fix.** It shares `confirm_fallback` with `prune`, and plans again until a fallback passes. The look now follows the user's confirmation, which may take any time.
- **Test.** `test_rm_looks_at_each_version_that_the_run_would_fall_back_on`.
