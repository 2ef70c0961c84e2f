# Readers on a full link timed out

- **Found by** a tester (a model): `restart-over-a-full-link-fails`.
- **How it showed.** Ranks that filled their host's link exited with "no answer from the store", after the link had carried their data two to five times.
- **Cause.** A full link loses packets, so connections fell quiet. Their calls were given up and asked of others, while the first replies still came. The server closed connections that were only slow, and the timeout ran on while bytes arrived.
- **Fix.** A bulk read waits out a silence of up to 5 s if replies usually take that long, if it had been on its way as long, or while more than two nodes are late. A straggler is measured against the usual reply. On a slow link the timeout starts after the first try. The server closes only what has stopped moving.
- **Tried, and failed.** Renewing the timeout at each slow reply: a read that could not succeed renewed itself for ever (`read-on-a-slow-link-never-times-out`, found by a tester).
- **Test.** `test_the_version_is_saved[crowded_readers]`, `test_a_read_that_cannot_succeed_ends`.
- **Cost.** Where bulk replies are slow, as from a slow archive, a paused node is read around after up to 5 s instead of 0.5 s.
