# A pack with wrong bytes cost the last good copy

- **Found by** a tester (a model): B3, EV1, EV10, MA21, `same-size-damage-evicts-last-copy` and `prune-leaves-only-a-rotten-version`.
- **How it showed.** A pack of the restart point had its size, and a zeroed stretch. Another run's writes evicted the good copy, or `prune --keep-last 1` deleted the sound versions.
- **Cause.** Every look compared only sizes.
- **Fix.** What a restart point needs is read back before it is evicted, for room or by order. So is what has been evicted of a version that `prune`, a rule or `rm` would leave as the only fit one. See `../last-good-copy.md`.
- **Test.** `test_last_copy.py`, and `Clearances.OnlyARestartPointThatAPutWaitsForIsReadBack`. The first test at first wrote many small versions, which never evict a restart point.
- **Cost.** A writer that needs a restart point's room waits for that read.
