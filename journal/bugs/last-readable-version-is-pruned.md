# A prune, rule or sweep took a run's last readable version

**Found by** a tester (a model): P4, O16 (`prune-keeps-only-damaged`, `archive-copied-while-it-changed`), and later `prune-spares-an-unchecked-heir`.

**How it showed.** The newest version had lost packs, and nobody had looked yet. The versions before it were deleted.

**Cause.** Only losses that a sample had already found were heeded, and sweeps heeded none.

**Fix.** Each run has a *fallback*: its newest fit version that counts as persisted (`fallback_of`). `prune` and rules have it checked first, and choose anew if it has a loss.
A node that sweeps looks for it in its own archive. While no version of the run is whole, nothing of it is deleted. A lost version does not count among the last that are kept.

**Test.** `test_a_loss_that_nobody_has_noticed_costs_no_other_version` and `test_a_lost_version_is_not_one_of_those_kept` in tests/system/test_in_doubt.py;
`test_a_copy_that_a_prune_overtook_loses_no_pack` in test_backup.py.

**Cost.** A look at each of the fallback's packs for a prune, and for each node that sweeps. No pruning while the archive is down. A fallback whose index is in cold storage passes unseen.
