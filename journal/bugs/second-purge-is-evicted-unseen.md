# A version that had a loss was evicted with no look for more

- **Found by** a tester (a model): `second-purge-is-evicted-unseen`.
- **How it showed.** A purge by age took a staged heir's base, and later the heir's own packs. Eviction dropped the heir's shards, though the archive answered throughout.
- **Cause.** Only versions with no loss were looked at before an eviction, and only a mend could change a loss. So what the nodes kept never grew.
- **Fix.** A version with a loss is looked at while the buffer keeps anything for it (`is_watched`), and so is the run's newest persisted fit one before any of its bases goes. Any check can widen a loss, which starts a mend. A look counts only until the loss changes.
- **Test.** `test_a_version_with_a_loss_is_looked_at_for_more` in `test_eviction_looks.py`, `LostPacks.ALossWidensWhenMoreVanishes`.
- **Cost.** Looks at such versions, and one more before a pruned base is evicted if the newest has a loss.
