# `verify`'s report leaves out a damaged version while a node is down

- **Found by** a tester (a model).
- **How it shows.** With a node down, `verify --json` exited 1 for a rotten evicted version, but listed only the sound ones.
- **Cause.** The report counts unreadable segments, which is unknown while a node is silent. So the client throws, and nothing is shown.
- **Open.** It came with the fix that lets `verify` go on beside a dead node; before that it exited 6 and reported nothing. No fix was tried, as it was found last. The report needs a way to say "unknown".
- **Test.** `verify-json-leaves-out-a-damaged-version` in `tests/known_bugs/scripts`.
